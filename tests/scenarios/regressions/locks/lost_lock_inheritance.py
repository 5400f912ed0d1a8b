"""After a lost lock, exactly the processes that share an old description are barred.

The test process is a subreaper, and opens the lock file after the rejoin. The former holders are an
orphan that was forked after that, and a process that holds its lock only through a mapping. The
orphan and the grandchild of a new holder must be able to write.
"""

import ctypes
import subprocess
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs, write_file

PR_SET_CHILD_SUBREAPER = 36
JOB_SOURCE = """
import ctypes, errno, fcntl, mmap, os, sys, time
directory, variant = sys.argv[1:]
descriptor = os.open(f"{directory}/lock", os.O_RDONLY)
if variant != "unlocked_orphan":
    fcntl.flock(descriptor, fcntl.LOCK_SH)
if variant == "mapping":
    ctypes.CDLL(None).mmap(None, 1, mmap.PROT_READ, mmap.MAP_PRIVATE, descriptor, ctypes.c_long(0))
    os.close(descriptor)
print("ready", flush=True)
sys.stdin.readline()
if variant == "grandchild":
    for index in range(2):
        os.mkdir(f"{directory}/ancestor{index}")
        if os.fork():
            os._exit(os.wait()[1] != 0)
if variant.endswith("orphan"):
    parent_id = os.getpid()
    if os.fork():
        os._exit(0)
    while os.getppid() == parent_id:
        time.sleep(0.01)
try:
    os.mkdir(f"{directory}/{os.getpid()}")
    print("success")
except OSError as error:
    print(errno.errorcode[error.errno])
"""


def start_job(directory: str, variant: str) -> subprocess.Popen[str]:
    job = subprocess.Popen(
        [sys.executable, "-c", JOB_SOURCE, directory, variant],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    if job.stdout.readline() != "ready\n":
        raise RuntimeError(f"the job with variant={variant} did not start")
    return job


def finish_job(job: subprocess.Popen[str]) -> str:
    return job.communicate("\n", timeout=60)[0].strip()


def run_test() -> int:
    with Cluster(3) as cluster:
        directory = cluster.get_path(1)
        write_file(f"{directory}/lock", b"x")
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        holder = start_job(directory, "plain")
        jobs = {
            name: start_job(directory, name) for name in ("orphan", "unlocked_orphan", "mapping")
        }
        run_rollfs("node", "evict", cluster.get_path(0), "node-1")
        time.sleep(5)
        cluster.wait_until_healthy()
        read_file(f"{directory}/lock")
        old_results = {name: finish_job(job) for name, job in jobs.items()}
        new_results = {
            name: finish_job(start_job(directory, name)) for name in ("orphan", "grandchild")
        }
        old_results["plain"] = finish_job(holder)
    print(f"expected EIO: {old_results}; expected success: {new_results}")
    return int(set(old_results.values()) != {"EIO"} or set(new_results.values()) != {"success"})


if __name__ == "__main__":
    exit_with_verdict(run_test)
