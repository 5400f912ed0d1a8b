"""Under protocol 1.3, sendfile() of a log that two nodes append to gives no EIO beside links.

--control omits the links.
"""

import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor

from fault_cluster import MIB, Cluster, exit_with_verdict, get_time, run_rollfs, write_file


def append_records(path: str, deadline: float) -> None:
    with open(path, "ab", buffering=0) as log:
        while get_time() < deadline:
            log.write(b"x" * 1000)
            time.sleep(0.002)


def repeat_links(path: str, deadline: float) -> None:
    while "--control" not in sys.argv and get_time() < deadline:
        os.link(path, f"{path}.1")
        os.unlink(f"{path}.1")
        time.sleep(0.02)


def count_copy_errors(path: str, deadline: float) -> int:
    error_count = 0
    with open(path, "rb") as log, open(os.devnull, "wb") as sink:
        while get_time() < deadline:
            try:
                os.sendfile(sink.fileno(), log.fileno(), None, MIB)
            except OSError:
                error_count += 1
            time.sleep(0.002)
    return error_count


def main() -> int:
    with Cluster(2) as cluster, ProcessPoolExecutor(4) as executor:
        run_rollfs("upgrade", "rollback", cluster.get_path(0))
        paths, deadline = [cluster.get_path(node, "log") for node in (0, 1)], get_time() + 40
        write_file(paths[0], b"x")
        for path in paths:
            executor.submit(append_records, path, deadline)
        executor.submit(repeat_links, paths[0], deadline)
        error_count = executor.submit(count_copy_errors, paths[1], deadline).result()
    print(f"failed copies: expected 0, actual {error_count}")
    return int(error_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
