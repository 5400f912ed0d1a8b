"""The online repair of an index keeps the names of hard links, also if another link moves.

Each file of `archive` has a second link elsewhere. Node 1 renames a few of those between two
healthy directories, while node 0 repairs the index of `archive`, whose buckets are intact. Nothing
changes `archive`, so it must keep all its names. --control omits the renames.
"""

import os
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from disk_image import Layout, access_image, flip_bit
from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file

FILE_COUNT, MOVED_FILE_COUNT, OTHER_DIRECTORY_COUNT, ATTEMPT_COUNT = 100, 16, 500, 3
INDEX_NUMBER_OFFSET, INDEX_TYPE = 112, 9


def move_link(root: str, index: int, stop: threading.Event) -> None:
    source, target = f"{root}/queued-{index}/job", f"{root}/running-{index}/job"
    while not stop.wait(0.002):
        os.rename(source, target)
        source, target = target, source


def damage_index(cluster: Cluster, name: str) -> None:
    number = os.stat(cluster.get_path(0, name)).st_ino
    for node in range(cluster.node_count):
        cluster.control_node(node, "stop")
    layout = Layout(cluster)
    field = access_image(cluster, layout.get_record_offset(number) + INDEX_NUMBER_OFFSET, 8)
    offset = layout.get_record_offset(int.from_bytes(field, "little"))
    assert access_image(cluster, offset + 4, 1)[0] == INDEX_TYPE
    flip_bit(cluster, offset + 40)
    for node in range(cluster.node_count):
        cluster.control_node(node, "start")


def count_lost_names() -> int:
    with Cluster(2, "256M") as cluster, ThreadPoolExecutor(MOVED_FILE_COUNT) as executor:
        root = cluster.get_path(0)
        for name in ("archive", "idle"):
            os.mkdir(f"{root}/{name}")
        for index in range(FILE_COUNT):
            write_file(path := f"{root}/archive/{index}", b"data")
            if index < MOVED_FILE_COUNT:
                os.mkdir(f"{root}/queued-{index}")
                os.link(path, f"{root}/queued-{index}/job")
            else:
                os.link(path, f"{root}/idle/{index}")
        for index in range(OTHER_DIRECTORY_COUNT):  # The repair takes longer to count the names.
            os.mkdir(f"{root}/other-{index}")
        for index in range(MOVED_FILE_COUNT):
            os.mkdir(f"{root}/running-{index}")
        damage_index(cluster, "archive")
        stop = threading.Event()
        indices = range(0 if "--control" in sys.argv else MOVED_FILE_COUNT)
        jobs = [executor.submit(move_link, cluster.get_path(1), index, stop) for index in indices]
        try:
            print(run_rollfs("scrub", "start", root, "--repair", "--wait").stdout, end="")
        finally:
            stop.set()
        for job in jobs:
            job.result()
        actual = set(os.listdir(f"{root}/archive")) & set(map(str, range(FILE_COUNT)))
    print(f"original names in the directory: expected={FILE_COUNT} actual={len(actual)}")
    return FILE_COUNT - len(actual)


def main() -> int:
    return int(any(count_lost_names() for _ in range(ATTEMPT_COUNT)))


if __name__ == "__main__":
    exit_with_verdict(main)
