"""Concurrent appends of several nodes are intact, and have right positions under a file lock."""

import fcntl
import multiprocessing
import os

from fault_cluster import Cluster, exit_with_verdict, read_file


def append_records(path: str, uses_lock: bool) -> list[tuple[bytes, int]]:
    appends = []
    with open(path, "ab", buffering=0) as file:
        for index in range(200):
            record = b"%08d-%06d;" % (os.getpid(), index)
            if uses_lock:
                fcntl.flock(file, fcntl.LOCK_EX)
            file.write(record)
            appends.append((record, file.tell()))
            if uses_lock:
                fcntl.flock(file, fcntl.LOCK_UN)
    return appends


def check_appends(cluster: Cluster, uses_lock: bool) -> bool:
    paths = [cluster.get_path(node, str(uses_lock)) for node in range(4)]
    with multiprocessing.Pool(4) as pool:
        appends = sum(pool.starmap(append_records, [(path, uses_lock) for path in paths], 1), [])
    content = read_file(paths[0])
    is_intact = sorted(content.split(b";")[:-1]) == sorted(record[:-1] for record, _ in appends)
    wrong_count = sum(not content[:position].endswith(record) for record, position in appends)
    print(f"{uses_lock=}: {is_intact=}, wrong positions: {wrong_count}")
    return is_intact and not (uses_lock and wrong_count)


def main() -> int:
    with Cluster(4) as cluster:
        return int(not all(check_appends(cluster, uses_lock) for uses_lock in (False, True)))


if __name__ == "__main__":
    exit_with_verdict(main)
