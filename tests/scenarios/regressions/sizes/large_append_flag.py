"""No request of an RWF_APPEND call of several MiB overwrites the appends of another node."""

import os
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, write_file

CALL_SIZE, CALL_COUNT, LETTERS = 3 * MIB, 10, (b"a", b"b", b"c")


def append_letter(path: str, letter: bytes) -> None:
    with open(path, "r+b", buffering=0) as log:
        for _ in range(CALL_COUNT):
            size = os.pwritev(log.fileno(), [letter * CALL_SIZE], 0, os.RWF_APPEND)
            assert size == CALL_SIZE, f"pwritev returned size={size}"


def run_test() -> int:
    with Cluster(len(LETTERS)) as cluster, ThreadPoolExecutor(len(LETTERS)) as executor:
        paths = [cluster.get_path(node, "log") for node in range(len(LETTERS))]
        write_file(paths[0], b"")
        list(executor.map(append_letter, paths, LETTERS))
        content = read_file(paths[0])
    actual = [content.count(letter) for letter in LETTERS]
    print(f"bytes of each node: expected {CALL_SIZE * CALL_COUNT}, actual {actual}")
    return int(set(actual) != {CALL_SIZE * CALL_COUNT})


if __name__ == "__main__":
    exit_with_verdict(run_test)
