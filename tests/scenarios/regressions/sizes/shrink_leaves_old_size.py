"""sendfile() and lseek(SEEK_END) use the new size once another node's ftruncate() has returned.

Node 0 extends a file and shrinks it to 1001 bytes, and node 1 then reads its size. Meanwhile nodes
1 to 3 keep truncating it to 1001 bytes and calling fstat(). There is no fault. --control omits
those concurrent calls.
"""

import multiprocessing
import os
import random
import sys
import time
from collections import Counter
from collections.abc import Callable

from fault_cluster import MIB, Cluster, exit_with_verdict, get_time, write_file

SMALL_SIZE, LARGE_SIZE = 1001, 60001


def repeat_call(path: str, function: Callable[..., object]) -> None:
    descriptor = os.open(path, os.O_WRONLY)
    while True:
        function(descriptor)
        time.sleep(random.uniform(0, 0.002))


def main() -> int:
    failures, round_count, is_control = Counter(), 0, "--control" in sys.argv
    with Cluster(4) as cluster:
        paths, target = (
            [cluster.get_path(node, "file") for node in range(4)],
            os.open("/dev/null", os.O_WRONLY),
        )
        write_file(paths[0], b"")
        workers = [
            multiprocessing.Process(target=repeat_call, args=(path, function), daemon=True)
            for path in paths[1:]
            for function in (os.fstat, lambda descriptor: os.ftruncate(descriptor, SMALL_SIZE))
            if not is_control
        ]
        for worker in workers:
            worker.start()
        deadline = get_time() + (20 if is_control else 120)
        with open(paths[0], "wb") as writer, open(paths[1], "rb") as reader:
            while get_time() < deadline and failures.total() < 3:
                round_count += 1
                os.ftruncate(writer.fileno(), LARGE_SIZE)
                os.ftruncate(writer.fileno(), SMALL_SIZE)
                method = ("sendfile", "lseek")[round_count % 4 == 0]
                size = (
                    os.lseek(reader.fileno(), 0, os.SEEK_END)
                    if method == "lseek"
                    else os.sendfile(target, reader.fileno(), 0, MIB)
                )
                if size != SMALL_SIZE:
                    failures[f"{method}={size}"] += 1
        for worker in workers:
            worker.kill()
            worker.join()
    print(
        f"sizes other than {SMALL_SIZE} in {round_count} rounds: expected=0 "
        f"actual={failures.total()} {dict(failures)}"
    )
    return int(bool(failures))


if __name__ == "__main__":
    exit_with_verdict(main)
