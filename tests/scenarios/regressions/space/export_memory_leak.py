"""A gateway keeps no memory for the files that it has created and removed.

Eight processes create and remove one file each, 130,000 times in all, on a gateway mount with
cache_size=16M. The volume is empty afterward. The growth of the daemon's resident size must stay
below 1.4 times cache_size. --control mounts without `export`.
"""

import multiprocessing
import os
import sys
import time

from fault_cluster import Cluster, exit_with_verdict

OPTIONS = "hard,cache_size=16M" + ("" if "--control" in sys.argv else ",export")
PROCESS_COUNT, CREATE_COUNT, MAX_GROWTH_MIB = 8, 130000, 1.4 * 16


def create_and_remove_files(directory: str, count: int) -> None:
    os.mkdir(directory)
    for _ in range(count):
        os.close(os.open(f"{directory}/file", os.O_CREAT | os.O_WRONLY | os.O_EXCL))
        os.unlink(f"{directory}/file")
    os.rmdir(directory)


def measure_resident_mib(cluster: Cluster, create_count: int) -> float:
    with multiprocessing.Pool(PROCESS_COUNT) as pool:
        pool.starmap_async(
            create_and_remove_files,
            [
                (cluster.get_path(0, str(index)), create_count // PROCESS_COUNT)
                for index in range(PROCESS_COUNT)
            ],
        ).get(200)
    time.sleep(3)
    with open(f"/proc/{cluster.wait_until_healthy()[0]['pid']}/status") as lines:
        return next(int(line.split()[1]) for line in lines if line.startswith("VmRSS")) / 1024


def run_test() -> int:
    with Cluster(1, arguments=("--disk-latency", "0us", "-o", OPTIONS)) as cluster:
        start_mib = measure_resident_mib(cluster, 3000)
        growth_mib = measure_resident_mib(cluster, CREATE_COUNT) - start_mib
    print(
        f"growth of the resident size in {CREATE_COUNT} creates: expected at most "
        f"{MAX_GROWTH_MIB:.1f} MiB, actual {growth_mib:.1f} MiB"
    )
    return int(growth_mib > MAX_GROWTH_MIB)


if __name__ == "__main__":
    exit_with_verdict(run_test)
