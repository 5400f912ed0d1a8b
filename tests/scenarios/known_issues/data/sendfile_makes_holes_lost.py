"""A sparse file that was never mapped stays readable after the death of a node that has sent it.

Node 1 calls sendfile on an O_RDWR descriptor, and is killed. --control uses O_RDONLY.
"""

import os
import subprocess
import sys

from fault_cluster import MIB, ControlledCluster, exit_with_verdict, read_file, write_file
from uncommitted_changes import get_error

JOB_SOURCE = """
import os, sys
source = os.open(sys.argv[1], int(sys.argv[2]))
print(os.sendfile(os.memfd_create("target"), source, 0, 1 << 20), flush=True)
sys.stdin.read()
"""


def main() -> int:
    flags = os.O_RDONLY if "--control" in sys.argv else os.O_RDWR
    with ControlledCluster(2) as cluster:
        path = cluster.get_path(0, "image")
        write_file(path, b"header")
        os.truncate(path, MIB)
        command = [sys.executable, "-c", JOB_SOURCE, cluster.get_path(1, "image"), str(flags)]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
            assert int(job.stdout.readline()) == MIB
            cluster.control_node(1, "kill")
        cluster.control_node(1, "start")
        error = get_error(read_file, path)
    print(f"errno of the read: expected=0 actual={error}")
    return int(error != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
