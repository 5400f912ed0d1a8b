"""Once `status` lists no missing protection, no read returns damaged data, also in a snapshot.

The snapshot is created between the conversion and `scrub start --add-checksums`, as a schedule
does while that scrub runs. --control creates it afterward.
"""

import errno
import os
import sys

from disk_image import CHUNK_SIZE, access_image
from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, run_rollfs, write_file
from releases import FORMAT_1_ARGUMENTS, convert_offline
from uncommitted_changes import get_error

VOLUME_SIZE, DATA = 128 * MIB, b"a unique frame ".ljust(4096, b"p")


def main() -> int:
    with Cluster(1, str(VOLUME_SIZE), FORMAT_1_ARGUMENTS) as cluster:
        root = cluster.get_path(0)
        write_file(f"{root}/frame", DATA)
        convert_offline(cluster)
        commands = [
            ("snapshot", "create", root, "monday"),
            ("scrub", "start", root, "--add-checksums", "--wait"),
        ]
        for command in reversed(commands) if "--control" in sys.argv else commands:
            run_rollfs(*command)
        cluster.control_node(0, "stop")
        for offset in range(0, VOLUME_SIZE, CHUNK_SIZE):
            if (index := access_image(cluster, offset, CHUNK_SIZE).find(DATA)) >= 0:
                access_image(cluster, offset + index + 100, data=b"damaged!")
        cluster.control_node(0, "start")
        protections = cluster.wait_until_healthy()[0]["missing_protections"]
        if get_error(read_file, f"{root}/frame") != errno.EIO:
            return 2
        path = os.path.join(root, ".snapshots/monday/frame")
        is_damage_returned = get_error(read_file, path) == 0 and read_file(path) != DATA
    print(f"missing_protections={protections} {is_damage_returned=}")
    return int(is_damage_returned and not protections)


if __name__ == "__main__":
    exit_with_verdict(main)
