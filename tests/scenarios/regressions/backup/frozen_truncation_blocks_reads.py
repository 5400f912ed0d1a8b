"""Other nodes can read a mapped file while a freeze holds its truncation.

During the freeze, a job on node 0 stores to its mapping and extends the file with ftruncate, which
waits for the thaw. A child makes the store, which may wait too. Node 1 then runs cat on the file.
--control omits the ftruncate.
"""

import subprocess
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file

TIMEOUT = 35
JOB_SOURCE = """
import mmap, os, sys, time
descriptor = os.open(sys.argv[1], os.O_RDWR)
mapping = mmap.mmap(descriptor, 0)
print(flush=True)
input()
if os.fork() == 0:
    mapping[0] = 1
    sys.exit(len(sys.stdin.read()))
time.sleep(1)
print(flush=True)
if "--control" not in sys.argv:
    os.ftruncate(descriptor, 8192)
sys.stdin.read()
os.wait()
"""


def main() -> int:
    with Cluster(2) as cluster:
        write_file(cluster.get_path(0, "file"), bytes(4096))
        command = [sys.executable, "-c", JOB_SOURCE, cluster.get_path(0, "file"), *sys.argv[2:]]
        job = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        job.stdout.readline()
        run_rollfs("freeze", cluster.get_path(1), "--timeout", "120s")
        job.stdin.write(b"\n")
        job.stdout.readline()
        time.sleep(1)
        reader = subprocess.Popen(["cat", cluster.get_path(1, "file")], stdout=subprocess.DEVNULL)
        try:
            exit_status = reader.wait(TIMEOUT)
        except subprocess.TimeoutExpired:
            exit_status = None
        run_rollfs("thaw", cluster.get_path(1))
        reader.wait(TIMEOUT)
        job.communicate(timeout=TIMEOUT)
    print(f"exit status of cat within TIMEOUT={TIMEOUT} s: expected=0 actual={exit_status}")
    return int(exit_status != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
