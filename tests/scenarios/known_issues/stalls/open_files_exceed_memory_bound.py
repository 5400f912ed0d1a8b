"""The resident size stays within 1.4 times cache_size plus 64 MiB with 30,000 open files.

Mappings keep the files open, so that RLIMIT_NOFILE does not matter. --control maps none.
"""

import mmap
import re
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from fault_cluster import KIB, MIB, Cluster, exit_with_verdict, read_file
from shared_mapping import map_read_only

CACHE_SIZE, FILE_COUNT = 16 * MIB, 30_000
MAX_SIZE = 1.4 * CACHE_SIZE + 64 * MIB


def create_file(path: str) -> None:
    Path(path).touch(exist_ok=False)
    if "--control" not in sys.argv:
        map_read_only(path, mmap.PAGESIZE)


def main() -> int:
    arguments = ["--disk-latency", "0us", "-o", f"cache_size={CACHE_SIZE}"]
    with Cluster(1, arguments=arguments) as cluster:
        process_id = cluster.wait_until_healthy()[0]["pid"]
        paths = [cluster.get_path(0, f"asset{index}") for index in range(FILE_COUNT)]
        with ProcessPoolExecutor(4) as executor:
            list(executor.map(create_file, paths, chunksize=100))
            status = read_file(f"/proc/{process_id}/status")
    size = int(re.search(rb"VmRSS:\s*(\d+)", status)[1]) * KIB
    print(f"resident size in MiB: expected<={MAX_SIZE / MIB:.0f} actual={size / MIB:.0f}")
    return int(size > MAX_SIZE)


if __name__ == "__main__":
    exit_with_verdict(main)
