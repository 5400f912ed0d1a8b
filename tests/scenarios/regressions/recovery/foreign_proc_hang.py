"""If /proc does not show the callers, a remote chmod does not hang the mount.

A node is mounted in a new PID namespace that keeps the /proc of its parent (`unshare --pid
--fork`). A job there looks up a top-level directory and then sleeps for 50 s. Another node changes
the mode of that directory. Every path through the root of the mount then blocks until the job
exits. --control mounts without the PID namespace.
"""

import os
import subprocess
import sys
import time

from fault_cluster import BINARY, Cluster, exit_with_verdict, get_time, read_file, write_file

MAX_STALL_SECONDS = 30
JOB_SOURCE = """
import os, subprocess, sys, time
binary, disk, mountpoint = sys.argv[1:]
subprocess.run([binary, "mount", disk, mountpoint, "--log-file", mountpoint + ".log"], check=True)
try:
    os.stat(f"{mountpoint}/shots/first")
    time.sleep(2)
    descriptor = os.open(f"{mountpoint}/shots", os.O_PATH)
    print("ready", flush=True)
    time.sleep(50)
    os.close(descriptor)
    os.statvfs(mountpoint)  # The next request of this thread ends the stall.
    time.sleep(2)
finally:
    subprocess.run(["umount", "--lazy", mountpoint])
    time.sleep(2)
"""


def run_test() -> int:
    with Cluster(1) as cluster:
        disk = next(line.split()[0] for line in open("/proc/mounts") if cluster.get_path(0) in line)
        mountpoint = f"{cluster.directory}/second"
        os.mkdir(mountpoint)
        os.makedirs(cluster.get_path(0, "shots/first"))
        write_file(cluster.get_path(0, "unrelated"), b"data")
        prefix = [] if "--control" in sys.argv else ["unshare", "--pid", "--fork", "--kill-child"]
        job = subprocess.Popen(
            [*prefix, sys.executable, "-c", JOB_SOURCE, BINARY, disk, mountpoint],
            stdout=subprocess.PIPE,
        )
        if job.stdout.readline() != b"ready\n":
            raise RuntimeError("the second node did not mount")
        time.sleep(3)
        os.chmod(cluster.get_path(0, "shots"), 0o775)
        start_time = get_time()
        read_file(f"{mountpoint}/unrelated")
        stall_seconds = get_time() - start_time
        job.wait(90)
    print(
        f"read of an unrelated file: expected under {MAX_STALL_SECONDS} s, "
        f"actual {stall_seconds:.1f} s"
    )
    return int(stall_seconds >= MAX_STALL_SECONDS)


if __name__ == "__main__":
    exit_with_verdict(run_test)
