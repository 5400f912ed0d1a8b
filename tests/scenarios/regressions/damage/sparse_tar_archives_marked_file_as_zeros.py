"""`tar --sparse` fails for a file with the loss mark, also if that file has no blocks.

The mark comes from the offline repair of its only extent leaf. --control omits `--sparse`.
"""

import os
import subprocess
import sys

from disk_image import BLOCK_SIZE, SECTOR_SIZE, Layout, access_image, get_disk_url
from fault_cluster import ControlledCluster, exit_with_verdict, read_file, run_rollfs
from regressions.damage.repair_zeroes_data_of_damaged_extent_node import EXTENT_COUNT, ROOT_PATTERN
from uncommitted_changes import get_error


def mark_by_repair(cluster: ControlledCluster, path: str) -> None:
    with open(path, "wb") as file:
        for index in range(EXTENT_COUNT):
            os.pwrite(file.fileno(), b"x" * BLOCK_SIZE, 2 * index * BLOCK_SIZE)
        os.fsync(file.fileno())
    number = os.stat(path).st_ino
    for node in range(2):
        cluster.control_node(node, "stop")
    inode = access_image(cluster, Layout(cluster).get_record_offset(number), SECTOR_SIZE)
    (leaf,) = ROOT_PATTERN.findall(inode)
    access_image(cluster, int.from_bytes(leaf, "little") * BLOCK_SIZE, data=bytes(BLOCK_SIZE))
    run_rollfs("fsck", get_disk_url(cluster), "--repair")
    for node in range(2):
        cluster.control_node(node, "start")


def main() -> int:
    with ControlledCluster(2, "256M") as cluster:
        os.mkdir(cluster.get_path(0, "job"))
        mark_by_repair(cluster, cluster.get_path(0, "job/frame"))
        path = cluster.get_path(1, "job/frame")
        read_error, status = get_error(read_file, path), os.stat(path)
        assert read_error != 0, "the file has no mark"
        options = [] if "--control" in sys.argv else ["--sparse"]
        command = ["tar", "-cf", "-", *options, "-C", os.path.dirname(path), "frame"]
        exit_status = subprocess.run(command, capture_output=True).returncode
    print(f"{read_error=} {status.st_size=} {status.st_blocks=}")
    print(f"exit status of tar: expected nonzero, actual={exit_status}")
    return int(exit_status == 0)


if __name__ == "__main__":
    exit_with_verdict(main)
