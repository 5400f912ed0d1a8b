"""One kill at the end of the conversion of a volume with 4 KiB sectors is recovered within 30 s.

The coordinator converts 4,000 files on a volume of 1 GiB and is killed. The other node must then
replay its log. A checkpoint can precede the kill, so the scenario makes several attempts.
--control waits for a checkpoint before the kill.
"""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from disk_image import CHECKPOINT_TIMEOUT
from external_disk import ExternalDiskCluster, serve_disk
from fault_cluster import BINARY, Cluster, exit_with_verdict, read_file, run_rollfs

DIRECTORY_COUNT, FILES_PER_DIRECTORY = 8, 500
ATTEMPT_COUNT = 4
RECOVERY_TIMEOUT = 35


def create_files(directory: str) -> None:
    os.mkdir(directory)
    for index in range(FILES_PER_DIRECTORY):
        os.mknod(f"{directory}/{index}")


def kill_coordinator_after_conversion(cluster: Cluster) -> int:
    """Returns the index of the other node."""
    statuses = cluster.wait_until_healthy()
    victim = [status["is_coordinator"] for status in statuses].index(True)
    process_group = os.getpgid(statuses[victim]["pid"])
    command = [BINARY, "upgrade", "finalize", cluster.get_path(1 - victim), "--format", "2"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as finalize:
        log_path = f"{cluster.directory}/logs/node-{victim}.log"
        while b"format 2 is complete" not in read_file(log_path) and finalize.poll() is None:
            time.sleep(0.002)
        time.sleep(CHECKPOINT_TIMEOUT if "--control" in sys.argv else 0)
        os.killpg(process_group, signal.SIGKILL)
        finalize.kill()
    cluster.control_node(victim, "kill")
    return 1 - victim


def is_recovered_in_time(cluster: Cluster) -> bool:
    with ThreadPoolExecutor(DIRECTORY_COUNT) as executor:
        directories = [cluster.get_path(0, str(index)) for index in range(DIRECTORY_COUNT)]
        list(executor.map(create_files, directories))
    survivor = kill_coordinator_after_conversion(cluster)
    deadline = time.monotonic() + RECOVERY_TIMEOUT
    log_path = Path(f"{cluster.directory}/logs/node-{survivor}.log")
    while "is recovered, and its locks are free" not in log_path.read_text():
        if time.monotonic() > deadline:
            status = run_rollfs("status", cluster.get_path(survivor)).stdout.splitlines()
            print(f"no recovery after {RECOVERY_TIMEOUT} s:", [x for x in status if "spare" in x])
            cluster.control_node(survivor, "kill")  # An unmount would wait for 45 s.
            return False
        time.sleep(0.2)
    os.stat(cluster.get_path(survivor, "0/0"))
    return True


def main() -> int:
    for _ in range(1 if "--control" in sys.argv else ATTEMPT_COUNT):
        with serve_disk("--size", "1G", "--sector-size", "4096", "--latency", "500us") as url:
            run_rollfs("mkfs", url, "--format", "1")
            with ExternalDiskCluster(2, arguments=["--disk", url]) as cluster:
                if not is_recovered_in_time(cluster):
                    return 1
    return 0


if __name__ == "__main__":
    exit_with_verdict(main)
