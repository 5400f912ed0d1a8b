"""A file that had lost all its deferred writes gives EIO in a snapshot, as the live file does.

A job writes a frame with durability=close, and its node dies before the first commit. A snapshot is
created after the recovery. `cat` of the frame must fail there. --control lets the writes commit
before the failure, so that the file has a size.
"""

import os
import subprocess
import sys

from fault_cluster import ControlledCluster, exit_with_verdict, run_rollfs

# The job kills the node's process group itself, well within the 100 ms before the commit.
JOB_SOURCE = """
import os, signal, sys, time
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
time.sleep(0.5)
os.write(descriptor, b"scanline" * 512)
time.sleep(float(sys.argv[3]))
os.killpg(int(sys.argv[2]), signal.SIGKILL)
"""


def run_cat(path: str) -> str:
    result = subprocess.run(["cat", path], capture_output=True)
    return "error" if result.returncode else f"success with {len(result.stdout)} bytes"


def main() -> int:
    with ControlledCluster(3, arguments=["-o", "durability=close"]) as cluster:
        os.mkdir(cluster.get_path(2, "renders"))
        process_group = os.getpgid(cluster.wait_until_healthy()[2]["pid"])
        delay = "0.5" if "--control" in sys.argv else "0"
        arguments = [cluster.get_path(2, "renders/frame"), str(process_group), delay]
        subprocess.run([sys.executable, "-c", JOB_SOURCE, *arguments], check=True)
        cluster.control_node(2, "kill")
        cluster.control_node(2, "start")
        cluster.wait_until_healthy()
        run_rollfs("snapshot", "create", cluster.get_path(0), "monday")
        live_result = run_cat(cluster.get_path(0, "renders/frame"))
        print(f"cat of the live file: {live_result}")
        if live_result != "error":
            return 2
        actual = run_cat(cluster.get_path(0, ".snapshots/monday/renders/frame"))
    print(f"cat of the file in the snapshot: expected='error' actual={actual!r}")
    return int(actual != "error")


if __name__ == "__main__":
    exit_with_verdict(main)
