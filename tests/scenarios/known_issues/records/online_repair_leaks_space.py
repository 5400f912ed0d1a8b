"""After `scrub --repair` and the removal of a file with a damaged inode, fsck finds no problem."""

import os
from pathlib import Path

from disk_image import SECTOR_SIZE, Layout, access_image
from fault_cluster import MIB, Cluster, exit_with_verdict, run_rollfs, write_file


def main() -> int:
    with Cluster(1, "128M") as cluster:
        path = cluster.get_path(0, "frame")
        write_file(path, b"x" * 8 * MIB)
        number = os.stat(path).st_ino
        cluster.control_node(0, "stop")
        access_image(cluster, Layout(cluster).get_record_offset(number), data=bytes(SECTOR_SIZE))
        cluster.control_node(0, "start")
        command = ("scrub", "start", cluster.get_path(0), "--repair", "--wait")
        run_rollfs(*command, check=False)  # Reports the lost file.
        Path(path).unlink(missing_ok=True)
        run_rollfs(*command)
    result = cluster.fsck_result
    print(f"exit status of fsck: expected=0 actual={result.returncode} {result.stdout}")
    return int(result.returncode != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
