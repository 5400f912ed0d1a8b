"""A node can return to an older release once the file that lost a store has been removed.

Node 1 is evicted while a job has a store in a shared mapping. The job ends, and its output is
removed. --control calls fsync on the file before the removal.
"""

import errno
import os
import subprocess
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, run_rollfs
from releases import PREVIOUS_BINARY

WRITER = """
import mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_CREAT | os.O_RDWR)
os.write(descriptor, b"old")
os.fsync(descriptor)
mapping = mmap.mmap(descriptor, 3)
mapping[:] = b"old"
print(flush=True)
input()
mapping[:] = b"new"
print(flush=True)
sys.stdin.read()
"""


def main() -> int:
    with ControlledCluster(3, arguments=["-o", "max_protocol=1.3"]) as cluster:
        root, path = cluster.get_path(1), cluster.get_path(1, "frame")
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        with subprocess.Popen([sys.executable, "-c", WRITER, path], **pipes) as job:
            job.stdout.readline()
            cluster.control_node(1, "disconnect-disk")
            job.stdin.write(b"\n")
            job.stdout.readline()
            run_rollfs("node", "evict", cluster.get_path(0), "node-1")
            cluster.control_node(1, "reconnect-disk")
            time.sleep(3)
            cluster.wait_until_healthy()
        try:
            assert read_file(cluster.get_path(0, "frame")) == b"old", "the store was not lost"
        except OSError as error:  # The job has exited with status 0, so its readers get the error.
            assert error.errno == errno.EIO, f"the read has failed with {error}"
        if "--control" in sys.argv:
            subprocess.run(["sync", path], check=False)
        os.unlink(path)
        subprocess.run(["sync", root], check=False)
        time.sleep(5)
        binary = PREVIOUS_BINARY
        result = run_rollfs("upgrade", "node", root, "--binary", binary, check=False)
        print(f"files={os.listdir(root)}: {result.stdout}{result.stderr}", end="")
    return int(result.returncode != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
