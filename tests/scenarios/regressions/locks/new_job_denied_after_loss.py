"""A job that opened the lock file only after a lost lock can change the volume.

Each job opens the file after the rejoin, and calls mkdir after the event that names its variant.
--control ends the former holder before the jobs start.
"""

import os
import signal
import subprocess
import sys
import time

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs, write_file
from releases import PREVIOUS_BINARY

JOB_SOURCE = """
import ctypes, errno, fcntl, mmap, os, sys, time
directory, variant = sys.argv[1:]
descriptor = os.open(f"{directory}/lock", os.O_RDONLY)
if variant in ("holder", "upgrade"):
    fcntl.flock(descriptor, fcntl.LOCK_EX)
if variant == "upgrade" and os.fork():  # As flock(1) starts its command.
    os._exit(os.wait()[1] != 0)
if variant.startswith("daemonization"):
    map_file = ctypes.CDLL(None).mmap
    if variant == "daemonization-cached":
        map_file.restype = ctypes.c_char_p  # Reads the page.
    map_file(None, 1, mmap.PROT_READ, mmap.MAP_PRIVATE, descriptor, ctypes.c_long(0))
    os.close(descriptor)
    parent_id = os.getpid()
    if os.fork():
        os._exit(0)
    while os.getppid() == parent_id:
        time.sleep(0.01)
print("ready", flush=True)
sys.stdin.readline()
try:
    os.mkdir(f"{directory}/{variant}")
    print("success")
except OSError as error:
    print(errno.errorcode[error.errno])
"""


def start_job(directory: str, variant: str) -> subprocess.Popen[str]:
    command = [sys.executable, "-c", JOB_SOURCE, directory, variant]
    job = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    if job.stdout.readline() != "ready\n":
        raise RuntimeError(f"the job with variant={variant} did not start")
    return job


def finish_job(job: subprocess.Popen[str]) -> str:
    return job.communicate("\n", timeout=60)[0].strip()


def wait_for_rejoin(cluster: Cluster) -> None:
    time.sleep(4)
    cluster.wait_until_healthy()


def main() -> int:
    results = {}
    with Cluster(3, arguments=["-o", "max_protocol=1.3"]) as cluster:
        directory = cluster.get_path(1)
        write_file(f"{directory}/lock", b"x")
        run_rollfs("upgrade", "node", directory, "--binary", PREVIOUS_BINARY)
        holder = start_job(directory, "holder")
        run_rollfs("node", "evict", cluster.get_path(0), "node-1")
        wait_for_rejoin(cluster)
        if "--control" in sys.argv:
            finish_job(holder)
        for variant in ("upgrade", "daemonization", "daemonization-cached", "crash"):
            job = start_job(directory, variant)
            if variant == "upgrade":
                run_rollfs("upgrade", "node", directory, "--binary", BINARY)
            elif variant == "crash":
                os.kill(cluster.wait_until_healthy()[1]["pid"], signal.SIGKILL)
                wait_for_rejoin(cluster)
            results[variant] = finish_job(job)
        holder.kill()
        holder.wait()
    print(f"mkdir by the new jobs: expected success, actual {results}")
    return int(set(results.values()) != {"success"})


if __name__ == "__main__":
    exit_with_verdict(main)
