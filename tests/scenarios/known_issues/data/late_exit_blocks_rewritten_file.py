"""The exit of a job on an evicted node does not make the result of its retry unreadable.

A job on node 0 stores to a mapping, and node 0 is paused until its eviction. A retry on node 1
writes the whole file through a mapping, and its msync, fsync and close succeed. Node 0 then
resumes, and the first job exits with status 0. --control kills that job instead.
"""

import mmap
import os
import subprocess
import sys

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, write_file

SIZE = 8192
JOB_SOURCE = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
mapping[0] = 1
print(flush=True)
input()
os._exit(0)
"""


def rewrite_file(path: str, data: bytes) -> None:
    with open(path, "r+b", buffering=0) as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:] = data
        mapping.flush()
        os.fsync(file.fileno())


def main() -> int:
    expected = b"n" * SIZE
    with ControlledCluster(3) as cluster:
        write_file(cluster.get_path(1, "result"), b"o" * SIZE)
        command = [sys.executable, "-c", JOB_SOURCE, cluster.get_path(0, "result")]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
            assert job.stdout and job.stdout.readline()
            cluster.control_node(0, "pause")
            rewrite_file(cluster.get_path(1, "result"), expected)
            assert read_file(cluster.get_path(2, "result")) == expected
            cluster.control_node(0, "resume")
            cluster.wait_until_healthy()
            if "--control" in sys.argv:
                job.kill()
            job.communicate(b"\n", timeout=60)
        try:
            actual = "intact" if read_file(cluster.get_path(2, "result")) == expected else "changed"
        except OSError as error:
            actual = error.strerror
    print(f"the result of the retry: expected=intact actual={actual}")
    return int(actual != "intact")


if __name__ == "__main__":
    exit_with_verdict(main)
