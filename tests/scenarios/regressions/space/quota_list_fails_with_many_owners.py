"""`quota list --all` shows every account, also if the listing exceeds 4 MiB."""

import json
import os
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import Cluster, exit_with_verdict, run_rollfs

FILE_COUNT, THREAD_COUNT, FIRST_ID = 16000, 16, 1_000_000_000


def create_files(directory: str, first_index: int) -> None:
    os.mkdir(directory)
    for index in range(first_index, FILE_COUNT, THREAD_COUNT):
        os.mknod(f"{directory}/{index}")
        os.chown(f"{directory}/{index}", FIRST_ID + index, FIRST_ID + index)


def main() -> int:
    with Cluster(1, "4G") as cluster, ThreadPoolExecutor(THREAD_COUNT) as pool:
        directories = [cluster.get_path(0, str(index)) for index in range(THREAD_COUNT)]
        list(pool.map(create_files, directories, range(THREAD_COUNT)))
        while True:
            result = run_rollfs(
                "quota", "list", cluster.get_path(0), "--all", "--json", check=False
            )
            listing = json.loads(result.stdout or '{"quotas": [], "is_exact": true}')
            if listing["is_exact"]:
                break
    count = sum(quota["id"] >= FIRST_ID for quota in listing["quotas"])
    print(f"accounts: expected={2 * FILE_COUNT} actual={count} {result.stderr}")
    return int(count != 2 * FILE_COUNT)


if __name__ == "__main__":
    exit_with_verdict(main)
