"""No descendant of a process that lost its file lock can change the volume.

None of them has a descriptor of the lock file. One starts before the loss. Later ones are orphans
whose parents have exited, and start after the rejoin, a live upgrade and a crash of the daemon.
"""

import os
import signal
import subprocess
import sys

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs, write_file
from node_log import wait_for_log_line

HOLDER_SOURCE = """
import fcntl, os, subprocess, sys
fcntl.flock(os.open(sys.argv[1], os.O_RDONLY), fcntl.LOCK_EX)
subprocess.run(sys.argv[2:])
"""
CHILD_SOURCE = """
import errno, os, sys, time
def create_directory():
    try:
        os.mkdir(f"{sys.argv[1]}/{os.getpid()}")
        print("success", flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)
print("ready", flush=True)
for line in sys.stdin:
    if line == "child\\n":
        create_directory()
    elif os.fork() == 0:
        parent_id = os.getpid()
        if os.fork() == 0:
            while os.getppid() == parent_id:
                time.sleep(0.01)
            create_directory()
        os._exit(0)
"""


def run_descendant(holder: subprocess.Popen[str], variant: str) -> str:
    print(variant, file=holder.stdin, flush=True)
    return holder.stdout.readline().strip()


def main() -> int:
    with Cluster(3, arguments=("-o", "hard")) as cluster:
        directory, lock_path = cluster.get_path(1), cluster.get_path(1, "lock")
        write_file(lock_path, b"")
        child_command = [sys.executable, "-c", CHILD_SOURCE, directory]
        holder = subprocess.Popen(
            [sys.executable, "-c", HOLDER_SOURCE, lock_path, *child_command],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        assert holder.stdout.readline() == "ready\n", "the holder did not start its child"
        run_rollfs("node", "evict", cluster.get_path(0), "node-1")
        wait_for_log_line(cluster, 1, b"has rejoined")
        results = {name: run_descendant(holder, name) for name in ("child", "orphan")}
        run_rollfs("upgrade", "node", directory, "--binary", BINARY)
        results["upgrade"] = run_descendant(holder, "orphan")
        holder.kill()
        holder.wait()
        results["holder_exit"] = run_descendant(holder, "orphan")
        os.kill(cluster.wait_until_healthy()[1]["pid"], signal.SIGKILL)
        cluster.wait_until_healthy()
        results["crash"] = run_descendant(holder, "orphan")
        os.mkdir(f"{directory}/unrelated")
        holder.stdin.close()
    print(f"mkdir by the descendants: expected EIO, actual {results}")
    return int(set(results.values()) != {"EIO"})


if __name__ == "__main__":
    exit_with_verdict(main)
