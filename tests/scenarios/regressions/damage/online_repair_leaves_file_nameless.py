"""The online repair of a bucket names a file whose other link is removed during the repair.

Each file was published with link() from `staging` to `archive`, whose only bucket is then damaged.
Node 1 removes the links in `staging` while node 0 repairs `archive`. Every file must have a path
afterward. --control removes the links before the repair.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from disk_image import Layout, access_image, flip_bit
from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file
from node_log import wait_for_log_line

FILE_COUNT, OTHER_DIRECTORY_COUNT, ATTEMPT_COUNT = 150, 500, 3
BUCKET_TYPE = 10


def remove_staging_links(cluster: Cluster) -> None:
    for index in range(FILE_COUNT):
        os.unlink(cluster.get_path(1, f"staging/{index}"))
        time.sleep(0.01)


def damage_bucket(cluster: Cluster, name: str) -> None:
    number = os.stat(cluster.get_path(0, name)).st_ino + 2  # It follows the inode and the index.
    for node in range(cluster.node_count):
        cluster.control_node(node, "stop")
    offset = Layout(cluster).get_record_offset(number)
    assert access_image(cluster, offset + 4, 1)[0] == BUCKET_TYPE
    flip_bit(cluster, offset + 40)
    for node in range(cluster.node_count):
        cluster.control_node(node, "start")


def count_nameless_files() -> int:
    with Cluster(2, "256M") as cluster, ThreadPoolExecutor() as executor:
        root = cluster.get_path(0)
        os.mkdir(f"{root}/archive")
        for index in range(OTHER_DIRECTORY_COUNT):  # The repair takes longer to count the names.
            os.mkdir(f"{root}/other-{index}")
        os.mkdir(f"{root}/staging")
        for index in range(FILE_COUNT):
            write_file(f"{root}/staging/{index}", str(index).encode())
            os.link(f"{root}/staging/{index}", f"{root}/archive/{index}")
        damage_bucket(cluster, "archive")
        if "--control" in sys.argv:
            remove_staging_links(cluster)
        scrub = executor.submit(run_rollfs, "scrub", "start", root, "--repair", "--wait")
        if "--control" not in sys.argv:
            wait_for_log_line(cluster, 0, b"is damaged")
            remove_staging_links(cluster)
        print(scrub.result().stdout, end="")
        print(run_rollfs("scrub", "start", root, "--repair", "--wait").stdout, end="")
        actual = {path.read_text() for path in Path(root).rglob("*") if path.is_file()}
        print(f"health={(cluster.get_status(0) or {}).get('health')}")
    print(f"files with a path: expected={FILE_COUNT} actual={len(actual)}")
    return FILE_COUNT - len(actual)


def main() -> int:
    return int(any(count_nameless_files() for _ in range(ATTEMPT_COUNT)))


if __name__ == "__main__":
    exit_with_verdict(main)
