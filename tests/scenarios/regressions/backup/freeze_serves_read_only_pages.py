"""During a freeze, a file that is open with O_RDWR but has no writable mapping can be mapped."""

import subprocess
import sys

from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file

TIMEOUT = 60
JOB_SOURCE = """
import mmap, os, sys
writer, reader = os.open(sys.argv[1], os.O_RDWR), os.open(sys.argv[1], os.O_RDONLY)
assert mmap.mmap(reader, 0, prot=mmap.PROT_READ)[:] == b"data"
"""


def main() -> int:
    with Cluster(1) as cluster:
        write_file(cluster.get_path(0, "file"), b"data")
        run_rollfs("freeze", cluster.get_path(0), "--timeout", "120s")
        job = subprocess.Popen([sys.executable, "-c", JOB_SOURCE, cluster.get_path(0, "file")])
        try:
            exit_status = job.wait(TIMEOUT)
        except subprocess.TimeoutExpired:
            exit_status = None
        run_rollfs("thaw", cluster.get_path(0))
        job.wait(TIMEOUT)
    print(f"exit status within TIMEOUT={TIMEOUT} s: expected=0 actual={exit_status}")
    return int(exit_status != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
