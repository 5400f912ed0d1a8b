"""LMDB shows and keeps its committed rows after `umount --force` of the writer's node.

Node 1 keeps the environment open, and uses it just after the forced unmount of node 0: once to read
with the default flags, and once to write with MDB_NOSYNC. --control waits 1 s before the unmount.
"""

import ctypes
import os
import subprocess
import sys
import time

from fault_cluster import Cluster, exit_with_verdict
from regressions.mapping.lmdb_hides_last_commit import SOURCE, start_client

ROW_COUNT, ROUND_COUNT, TIMEOUT, MNT_FORCE = 5, 2, 30, 1


def read_keys(client: subprocess.Popen[bytes], command: str) -> set[int]:
    return set(map(int, client.communicate(f"{command}\n".encode(), TIMEOUT)[0].split()))


def find_missing_keys(flags: str) -> set[int]:
    with Cluster(3) as cluster:
        command = ["cc", "-xc", "-", "-llmdb", "-o", f"{cluster.directory}/client"]
        source = SOURCE.replace("arguments[1], 0,", f"arguments[1], {flags},")
        subprocess.run(command, input=source, text=True, check=True)
        os.mkdir(cluster.get_path(1, "database"))
        survivor = start_client(cluster, 1, "put -1 0")
        survivor.stdout.readline()
        writer = start_client(cluster, 0, f"put 0 {ROW_COUNT}")
        keys = {int(writer.stdout.readline()) for _ in range(ROW_COUNT)}
        time.sleep(1 if "--control" in sys.argv else 0)
        # Aborts the connection, although the mount is busy.
        ctypes.CDLL(None).umount2(cluster.get_path(0).encode(), MNT_FORCE)
        if flags == "0":
            actual = read_keys(survivor, f"get 0 {ROW_COUNT}")
        else:
            keys |= read_keys(survivor, "put -2 -1")
            actual = read_keys(start_client(cluster, 2, ""), f"get -2 {ROW_COUNT}")
        writer.kill()
        writer.wait(TIMEOUT)
    print(f"{flags=} missing keys: expected=set() actual={keys - actual}")
    return keys - actual


def main() -> int:
    return int(any([find_missing_keys(flags) for flags in ("0", "MDB_NOSYNC") * ROUND_COUNT]))


if __name__ == "__main__":
    exit_with_verdict(main)
