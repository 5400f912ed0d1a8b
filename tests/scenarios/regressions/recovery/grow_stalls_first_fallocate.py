"""File operations continue while `rollfs grow` waits for a member.

The member unmounts during the grace period of an adopted orphan, so it confirms no size for about
25 s. Meanwhile another node calls `fallocate` for the first time since its mount, and a third one
calls `stat` on that file. --control omits the `grow`.
"""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from disk_image import get_disk_url
from fault_cluster import (
    BINARY,
    MIB,
    Cluster,
    exit_with_verdict,
    get_time,
    run_rollfs,
    write_file,
)

MAX_CALL_DURATION = 10
HOLDER = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
os.unlink(sys.argv[1])
os.fsync(descriptor)
print(flush=True)
sys.stdin.read()
"""


def preallocate_file(path: str) -> float:
    start_time = get_time()
    with open(path, "wb") as file:
        os.posix_fallocate(file.fileno(), 0, MIB)
    return get_time() - start_time


def wait_for_adopter(cluster: Cluster) -> int:
    while True:
        for node in range(3):
            if (cluster.get_status(node) or {}).get("orphan_count"):
                return node
        time.sleep(0.1)


def main() -> int:
    with Cluster(4, "1G") as cluster, ThreadPoolExecutor() as executor:
        preallocate_file(cluster.get_path(3, "earlier"))  # The volume now has the feature flag.
        write_file(cluster.get_path(3, "scratch"), b"pixels")
        command = [sys.executable, "-c", HOLDER, cluster.get_path(3, "scratch")]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
            assert holder.stdout
            holder.stdout.readline()
            cluster.control_node(3, "kill")
        adopter = wait_for_adopter(cluster)
        first, second = (node for node in range(3) if node != adopter)
        unmount = executor.submit(cluster.control_node, adopter, "stop")
        time.sleep(1)
        run_rollfs("disk", "grow", get_disk_url(cluster), "--size", "2G")
        time.sleep(1)
        if "--control" not in sys.argv:
            executor.submit(subprocess.run, [BINARY, "grow", cluster.get_path(first)])
            time.sleep(1)
        if unmount.done():
            return 2
        preallocation = executor.submit(preallocate_file, cluster.get_path(second, "frame"))
        time.sleep(1)
        start_time = get_time()
        os.stat(cluster.get_path(first, "frame"))
        durations = {"stat": get_time() - start_time, "fallocate": preallocation.result()}
    print(f"seconds: expected below {MAX_CALL_DURATION}, actual {durations}")
    return int(max(durations.values()) > MAX_CALL_DURATION)


if __name__ == "__main__":
    exit_with_verdict(main)
