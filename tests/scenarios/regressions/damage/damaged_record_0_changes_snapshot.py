"""After damage to record 0, a snapshot keeps its content or gives errors, never later data.

Node 0 has read the snapshot table. One bit of record 0 is flipped, and node 1 mounts and overwrites
a file. Node 0 then reads that file in the snapshot, and runs the next incremental backup. --control
omits the damage.
"""

import contextlib
import os
import sys
import time

from disk_image import CHECKPOINT_TIMEOUT, Layout, flip_bit
from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs, write_file

FLUSH_TIMEOUT = 7  # A node moves its retained entries to the dead lists after 5 s.


def main() -> int:
    with Cluster(2, "256M") as cluster:
        mountpoint = cluster.get_path(0)
        os.mkdir(cluster.get_path(1, "shots"))
        for index in range(100):
            write_file(cluster.get_path(1, f"shots/{index}"), b"monday")
        run_rollfs("snapshot", "create", mountpoint, "monday")
        time.sleep(FLUSH_TIMEOUT)
        cluster.control_node(1, "stop")
        time.sleep(CHECKPOINT_TIMEOUT)
        os.listdir(f"{mountpoint}/.snapshots/monday")
        if "--control" not in sys.argv:
            flip_bit(cluster, Layout(cluster).get_record_offset(0) + 100)
        with contextlib.suppress(OSError, RuntimeError):
            cluster.control_node(1, "start")
            write_file(cluster.get_path(1, "shots/99"), b"tuesday")
        if read_file(f"{mountpoint}/shots/99") != b"tuesday":
            print("the mount or the write was refused")
            return 0
        time.sleep(CHECKPOINT_TIMEOUT)

        content = None
        with contextlib.suppress(OSError):
            content = read_file(f"{mountpoint}/.snapshots/monday/shots/99")
        run_rollfs("snapshot", "create", mountpoint, "tuesday", check=False)
        diff = run_rollfs("snapshot", "diff", mountpoint, "monday", "tuesday", check=False)
    print(
        f"diff: expected a failure or shots/99, actual={diff.returncode, diff.stdout, diff.stderr}"
    )
    print(f"file in snapshot monday: expected=b'monday' or an error, actual={content}")
    return int(content == b"tuesday" or (diff.returncode == 0 and "shots/99" not in diff.stdout))


if __name__ == "__main__":
    exit_with_verdict(main)
