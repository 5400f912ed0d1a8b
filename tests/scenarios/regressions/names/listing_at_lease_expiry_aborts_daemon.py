"""A pause of the disk during a listing delays it, and does not crash the daemon.

A job on a fresh mount lists a large directory whose names are cached, and calls stat on its first
entries. The disk then pauses for 4 s, so the lease expires. --control pauses it for only 1 s.
"""

import os
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict, read_file

FILE_COUNT, STAT_COUNT = 30000, 20


def main() -> int:
    with ControlledCluster(1) as cluster:
        directory = cluster.get_path(0, "frames")
        os.mkdir(directory)
        for index in range(FILE_COUNT):
            os.mknod(f"{directory}/frame-{index:0100}")
        cluster.control_node(0, "stop")
        cluster.control_node(0, "start")
        os.listdir(directory)
        time.sleep(0.5)
        with os.scandir(directory) as entries:
            for _ in range(STAT_COUNT):
                next(entries).stat()
            cluster.inject_fault(
                "pause-disk", "--duration", "1s" if "--control" in sys.argv else "4s"
            )
            entry_count = STAT_COUNT + sum(1 for _ in entries)
        log_lines = read_file(f"{cluster.directory}/logs/node-0.log").decode().splitlines()
    crash_count = sum("has crashed" in line for line in log_lines)
    print(f"listed {entry_count} entries; the log ends with:", *log_lines[-7:], sep="\n")
    print(f"crashes of the daemon: expected=0 actual={crash_count}")
    return int(crash_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
