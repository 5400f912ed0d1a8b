"""The rename of a large directory on a healthy cluster stalls no other call for long.

Node 0 creates a tree, and links one file of each subdirectory elsewhere, as `cp -al` and
`rsync --link-dest` do. Node 1 renames the tree. Meanwhile it renames an unrelated file between two
unrelated directories. --control omits the links.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import Cluster, exit_with_verdict, get_time, write_file

DIRECTORY_COUNT, FILES_PER_DIRECTORY = 1000, 100
MAX_DURATION = 2


def fill_directory(root: str, index: int) -> None:
    os.mkdir(f"{root}/tree/{index}")
    for file_index in range(FILES_PER_DIRECTORY):
        os.mknod(f"{root}/tree/{index}/{file_index}")
    if "--control" not in sys.argv:
        os.link(f"{root}/tree/{index}/0", f"{root}/links/{index}")


def measure_rename(source: str, target: str) -> float:
    start_time = get_time()
    os.rename(source, target)
    return round(get_time() - start_time, 2)


def main() -> int:
    with Cluster(2, size="20G") as cluster, ThreadPoolExecutor(32) as pool:
        root = cluster.get_path(0)
        for name in ("tree", "links", "archive", "incoming", "done"):
            os.mkdir(f"{root}/{name}")
        list(pool.map(fill_directory, [root] * DIRECTORY_COUNT, range(DIRECTORY_COUNT)))
        root = cluster.get_path(1)
        write_file(f"{root}/incoming/frame", b"x")
        tree_call = pool.submit(measure_rename, f"{root}/tree", f"{root}/archive/tree")
        time.sleep(0.3)
        actual = {"unrelated": measure_rename(f"{root}/incoming/frame", f"{root}/done/frame")}
        actual["tree"] = tree_call.result()
    print(f"seconds per rename: expected below {MAX_DURATION}, {actual=}")
    return int(max(actual.values()) > MAX_DURATION)


if __name__ == "__main__":
    exit_with_verdict(main)
