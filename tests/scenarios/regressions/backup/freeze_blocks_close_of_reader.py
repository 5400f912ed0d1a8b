"""A freeze does not block a reader of a file that another process is still writing.

A job on node 0 has a new file open in a directory that seals on close. During a freeze, cat reads
that file on the same node. --control omits the mark of the directory.
"""

import os
import subprocess
import sys

from fault_cluster import Cluster, exit_with_verdict, run_rollfs

READ_TIMEOUT = 20
JOB_SOURCE = """
import sys
with open(sys.argv[1], "wb", buffering=0) as file:
    print(file.write(b"frame"), flush=True)
    sys.stdin.read()
"""


def main() -> int:
    with Cluster(2) as cluster:
        os.mkdir(cluster.get_path(0, "published"))
        if "--control" not in sys.argv:
            run_rollfs("seal", "--on-close", cluster.get_path(0, "published"))
        path = cluster.get_path(0, "published/frame")
        command = [sys.executable, "-c", JOB_SOURCE, path]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
            assert job.stdout and job.stdout.readline()
            run_rollfs("freeze", cluster.get_path(0), "--timeout", "100s")
            with subprocess.Popen(["cat", path], stdout=subprocess.DEVNULL) as reader:
                try:
                    actual: int | str = reader.wait(READ_TIMEOUT)
                except subprocess.TimeoutExpired:
                    actual = f"none after {READ_TIMEOUT} s"
                run_rollfs("thaw", cluster.get_path(0))
    print(f"exit status of cat during the freeze: expected=0 actual={actual}")
    return int(actual != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
