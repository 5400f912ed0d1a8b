"""A job whose file lock has ended with its mount cannot write through the next mount.

Another node has the lock by then. --control evicts the node instead of killing it.
"""

import fcntl
import subprocess
import sys

from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs, write_file
from node_log import wait_for_log_line

HOLDER_SCRIPT = 'exec 9<"$0/lock"; flock 9; echo ready; read line; printf old >>"$0/output"'


def main() -> int:
    with Cluster(2, arguments=("-o", "hard")) as cluster:
        write_file(cluster.get_path(0, "lock"), b"")
        command = ["sh", "-c", HOLDER_SCRIPT, cluster.get_path(1)]
        holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert holder.stdout.readline() == "ready\n", "the holder did not start"
        if "--control" in sys.argv:
            run_rollfs("node", "evict", cluster.get_path(0), "node-1")
            wait_for_log_line(cluster, 1, b"has rejoined")
        else:
            cluster.control_node(1, "kill")
            cluster.control_node(1, "start", "-o", "hard")
        with open(cluster.get_path(0, "lock"), "rb") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            write_file(cluster.get_path(0, "output"), b"new")
            holder.communicate("\n", timeout=60)
            actual = read_file(cluster.get_path(0, "output"))
    print(f"output: expected=b'new' {actual=}")
    return int(actual != b"new")


if __name__ == "__main__":
    exit_with_verdict(main)
