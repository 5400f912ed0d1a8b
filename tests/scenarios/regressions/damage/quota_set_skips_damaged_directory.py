"""A directory quota that is set beside a damaged bucket applies to the whole tree after the repair.

One bucket of `show` is damaged, which affects only some of its names. `quota set` must either fail
or, at the latest after `scrub --repair` and a repetition, limit every subdirectory. --control omits
the damage. --offline repairs with `fsck --repair`.
"""

import errno
import os
import struct
import sys

from disk_image import Layout, access_image, flip_bit, get_disk_url
from fault_cluster import MIB, Cluster, exit_with_verdict, run_rollfs

DIRECTORY_COUNT, NAME_SUFFIX = 60, "x" * 200
INDEX_NUMBER_OFFSET, FIRST_BUCKET_OFFSET, BUCKET_TYPE = 112, 124, 10


def damage_first_bucket(cluster: Cluster, directory_number: int) -> None:
    layout = Layout(cluster)
    offset = layout.get_record_offset(directory_number)
    for field_offset in (INDEX_NUMBER_OFFSET, FIRST_BUCKET_OFFSET):
        (number,) = struct.unpack("<I", access_image(cluster, offset + field_offset, 4))
        offset = layout.get_record_offset(number)
    assert access_image(cluster, offset + 4, 1)[0] == BUCKET_TYPE
    flip_bit(cluster, offset + 40)


def is_limited(directory: str) -> bool:
    try:
        with open(f"{directory}/frame", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, 2 * MIB)
    except OSError as error:
        assert error.errno == errno.EDQUOT, error
        return True
    return False


def main() -> int:
    with Cluster(1, "512M") as cluster:
        root, show = cluster.get_path(0), cluster.get_path(0, "show")
        for index in range(DIRECTORY_COUNT):
            os.makedirs(f"{show}/{index}{NAME_SUFFIX}")
        number = os.stat(show).st_ino
        cluster.control_node(0, "stop")
        if "--control" not in sys.argv:
            damage_first_bucket(cluster, number)
        cluster.control_node(0, "start")
        set_arguments = ("quota", "set", root, "--path", show, "--capacity", "1M")
        print("quota set: exit status", run_rollfs(*set_arguments, check=False).returncode)
        if "--offline" in sys.argv:
            cluster.control_node(0, "stop")
            run_rollfs("fsck", get_disk_url(cluster), "--repair")
            cluster.control_node(0, "start")
        else:
            run_rollfs("scrub", "start", root, "--repair", "--wait")
        run_rollfs(*set_arguments)
        print(run_rollfs("quota", "check", root, "--repair").stdout, end="")
        count = sum(not is_limited(f"{show}/{name}") for name in os.listdir(show))
        print(run_rollfs("quota", "list", root).stdout, end="")
    print(f"subdirectories that accept 2 MiB under a limit of 1 MiB: expected=0 actual={count}")
    return int(count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
