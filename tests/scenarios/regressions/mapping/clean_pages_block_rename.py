"""A file whose mapping was synchronized can be renamed after its node has failed and rejoined."""

import errno
import mmap
import os
import time

from fault_cluster import ControlledCluster, exit_with_verdict, get_time, write_file
from uncommitted_changes import evict_node

TIMEOUT = 30


def wait_for_rename(source: str, target: str) -> bool:
    """The node withdraws its write intent only after it has dropped the pages."""
    deadline = get_time() + TIMEOUT
    while get_time() < deadline:
        try:
            os.rename(source, target)
            return True
        except OSError as error:
            assert error.errno == errno.EIO, error
            time.sleep(0.1)
    return False


def main() -> int:
    results = {}
    with ControlledCluster(3, arguments=("-o", "hard")) as cluster:
        for fault in ("crash", "eviction"):
            write_file(cluster.get_path(1, fault), b"old")
            with (
                open(cluster.get_path(1, fault), "r+b") as file,
                mmap.mmap(file.fileno(), 0) as mapping,
            ):
                mapping[:] = b"new"
                mapping.flush()
                time.sleep(1)  # Until then, a crash counts as a possible loss of the write-back.
                assert mapping[:] == b"new", "the mapping lacks its own store"
                if fault == "crash":
                    cluster.control_node(1, "crash")
                else:
                    evict_node(cluster, 1)
                path = cluster.get_path(0, fault)
                results[fault] = wait_for_rename(path, f"{path}.done")
                cluster.wait_until_healthy()
    print(f"rename succeeds: expected True, actual {results}")
    return int(not all(results.values()))


if __name__ == "__main__":
    exit_with_verdict(main)
