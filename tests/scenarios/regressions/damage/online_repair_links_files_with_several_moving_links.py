"""The online repair of one directory adds no link to the healthy files of other directories.

Each healthy file has four links, and node 1 keeps renaming them between directories. Node 0
repairs the bucket of an unrelated directory. Afterward each healthy file must have a link count of
4. --control stops the renames before the repair.
"""

import os
import random
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from disk_image import SECTOR_SIZE, Layout, access_image
from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file

BUCKET_TYPE, DAMAGED_COUNT, DIRECTORY_COUNT, FILE_COUNT, THREAD_COUNT = 10, 2, 1000, 16, 4


def rename_files(root: str, paths: list[str], stop: threading.Event) -> None:
    generator = random.Random(paths[0])
    while not stop.is_set():
        for index, path in enumerate(paths):
            paths[index] = f"{generator.randrange(DIRECTORY_COUNT)}/{os.path.basename(path)}"
            os.rename(f"{root}/{path}", f"{root}/{paths[index]}")


def main() -> int:
    with Cluster(2, "256M") as cluster, ThreadPoolExecutor(THREAD_COUNT) as executor:
        root, layout, offsets = cluster.get_path(0), Layout(cluster), []
        for index in range(DAMAGED_COUNT):
            os.makedirs(f"{root}/damaged-{index}/child")
            number = os.stat(f"{root}/damaged-{index}/child").st_ino
            offsets.append(layout.get_record_offset(number - 1))
        for name in range(DIRECTORY_COUNT):
            os.mkdir(f"{root}/{name}")
        for index in range(FILE_COUNT):
            write_file(f"{root}/0/a{index}", b"healthy")
            for link in "bcd":
                os.link(f"{root}/0/a{index}", f"{root}/0/{link}{index}")
        for node in range(2):
            cluster.control_node(node, "stop")
        offsets = [o for o in offsets if access_image(cluster, o + 4, 1)[0] == BUCKET_TYPE]
        assert offsets, "no bucket precedes the inode of its child"
        for offset in offsets:
            access_image(cluster, offset, data=bytes(SECTOR_SIZE))
        for node in range(2):
            cluster.control_node(node, "start")
        stop = threading.Event()
        if "--control" in sys.argv:
            stop.set()
        paths = [f"0/{link}{index}" for index in range(FILE_COUNT) for link in "abcd"]
        parts = [paths[first::THREAD_COUNT] for first in range(THREAD_COUNT)]
        renamers = [
            executor.submit(rename_files, cluster.get_path(1), part, stop) for part in parts
        ]
        try:
            print(run_rollfs("scrub", "start", root, "--repair", "--wait").stdout, end="")
        finally:
            stop.set()
        for renamer in renamers:
            renamer.result()
        counts = [os.stat(f"{root}/{path}").st_nlink for part in parts for path in part]
        if os.path.exists(f"{root}/lost+found"):
            print("lost+found:", os.listdir(f"{root}/lost+found"))
    wrong_counts = [count for count in counts if count != 4]
    print(f"link counts other than 4: {wrong_counts}")
    return int(bool(wrong_counts))


if __name__ == "__main__":
    exit_with_verdict(main)
