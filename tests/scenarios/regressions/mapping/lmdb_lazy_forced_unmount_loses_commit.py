"""LMDB keeps its committed rows after `umount --force --lazy` beside a running writer.

Node 1 keeps the environment open, and writes with MDB_NOSYNC just after the unmount of node 0,
whose writer ends with an error or SIGBUS. --control omits --lazy.
"""

import os
import subprocess
import sys

from fault_cluster import Cluster, exit_with_verdict
from regressions.mapping.lmdb_forced_unmount_hides_commit import MNT_FORCE, TIMEOUT, read_keys
from regressions.mapping.lmdb_hides_last_commit import SOURCE, start_client
from shared_mapping import libc

MIN_ROW_COUNT, MAX_ROW_COUNT, ROUND_COUNT, MNT_DETACH = 5, 10_000, 4, 2
UNMOUNT_FLAGS = MNT_FORCE if "--control" in sys.argv else MNT_FORCE | MNT_DETACH


def find_missing_keys() -> set[int]:
    with Cluster(3) as cluster:
        command = ["cc", "-xc", "-", "-llmdb", "-o", f"{cluster.directory}/client"]
        source = SOURCE.replace("arguments[1], 0,", "arguments[1], MDB_NOSYNC,")
        subprocess.run(command, input=source, text=True, check=True)
        os.mkdir(cluster.get_path(1, "database"))
        survivor = start_client(cluster, 1, "put -1 0")
        survivor.stdout.readline()
        writer = start_client(cluster, 0, f"put 0 {MAX_ROW_COUNT}")
        keys = {int(writer.stdout.readline()) for _ in range(MIN_ROW_COUNT)}
        libc.umount2(cluster.get_path(0).encode(), UNMOUNT_FLAGS)
        keys |= set(map(int, writer.communicate(timeout=TIMEOUT)[0].split()))
        keys |= read_keys(survivor, "put -2 -1")
        actual = read_keys(start_client(cluster, 2, ""), f"get -2 {max(keys) + 1}")
    print(f"missing keys: expected=set() actual={keys - actual}")
    return keys - actual


def main() -> int:
    return int(any(find_missing_keys() for _ in range(ROUND_COUNT)))


if __name__ == "__main__":
    exit_with_verdict(main)
