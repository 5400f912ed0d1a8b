"""sendfile() follows another node's returned shrink during live upgrades.

The upgraded node also keeps truncating each file to the small size. --control omits the upgrades.
"""

import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor

from fault_cluster import BINARY, MIB, Cluster, exit_with_verdict, get_time, run_rollfs

IS_CONTROL = "--control" in sys.argv
SMALL_SIZE, LARGE_SIZE, FILE_COUNT, DURATION_S = 1001, 60000, 6, 25


def repeat_truncations(path: str, deadline: float) -> None:
    with open(path, "ab") as file:
        while get_time() < deadline:
            os.ftruncate(file.fileno(), SMALL_SIZE)
            time.sleep(0.001)


def list_wrong_sizes(reader_path: str, writer_path: str, deadline: float) -> list[int]:
    sizes = []
    with (
        open(writer_path, "ab") as writer,
        open(reader_path, "rb") as reader,
        open(os.devnull, "wb") as sink,
    ):
        while get_time() < deadline:
            os.ftruncate(writer.fileno(), LARGE_SIZE)
            os.ftruncate(writer.fileno(), SMALL_SIZE)
            sizes.append(os.sendfile(sink.fileno(), reader.fileno(), 0, MIB))
    return [size for size in sizes if size != SMALL_SIZE]


def main() -> int:
    with Cluster(2) as cluster, ProcessPoolExecutor(2 * FILE_COUNT) as executor:
        deadline, upgrade_count, jobs = get_time() + DURATION_S, 0, []
        for index in range(FILE_COUNT):
            reader_path, writer_path = (cluster.get_path(node, str(index)) for node in (0, 1))
            executor.submit(repeat_truncations, reader_path, deadline)
            jobs.append(executor.submit(list_wrong_sizes, reader_path, writer_path, deadline))
        while not IS_CONTROL and get_time() < deadline:
            time.sleep(0.1)
            run_rollfs("upgrade", "node", cluster.get_path(0), "--binary", BINARY)
            upgrade_count += 1
        wrong_sizes = [size for job in jobs for size in job.result()]
    print(f"wrong sizes in {upgrade_count} upgrades: expected [], actual {wrong_sizes}")
    return int(bool(wrong_sizes))


if __name__ == "__main__":
    exit_with_verdict(main)
