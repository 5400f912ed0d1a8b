"""LMDB readers continue after the death of another reader's node.

Readers with MDB_NOTLS, as in py-lmdb, run on node 1, which is killed. Node 0 keeps each environment
open, and then reads a row. --control kills only the readers.
"""

import os
import select
import subprocess
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, get_time
from regressions.mapping.lmdb_hides_last_commit import SOURCE

DATABASE_COUNT, TIMEOUT = 10, 35
# More slots in the reader table extend the time for which a reader holds its mutex.
IDLE_TRANSACTIONS = """MDB_txn *idle;
  for (int slot = 0; slot < 50; ++slot) mdb_txn_begin(environment, NULL, MDB_RDONLY, &idle);
  char command"""


def start_client(cluster: Cluster, node: int, name: str, command: bytes) -> subprocess.Popen[bytes]:
    arguments = [f"{cluster.directory}/client", cluster.get_path(node, name)]
    client = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    client.stdin.write(command)
    assert client.stdout.readline() == b"0\n", f"{command=} failed on {node=}"
    return client


def main() -> int:
    with Cluster(3) as cluster:
        command = ["cc", "-xc", "-", "-llmdb", "-o", f"{cluster.directory}/client"]
        source = SOURCE.replace("arguments[1], 0,", "arguments[1], MDB_NOTLS,")
        source = source.replace("char command", IDLE_TRANSACTIONS)
        subprocess.run(command, input=source, text=True, check=True)
        names = [str(index) for index in range(DATABASE_COUNT)]
        for name in names:
            os.mkdir(cluster.get_path(0, name))
        survivors = [start_client(cluster, 0, name, b"put 0 1\n") for name in names]
        readers = [start_client(cluster, 1, name, b"get 0 1\n") for name in names]
        for reader in readers:
            reader.stdin.write(b"get 1 2000000000\n")
        time.sleep(0.5)
        if "--control" not in sys.argv:
            cluster.control_node(1, "kill")
        for reader, survivor in zip(readers, survivors, strict=True):
            reader.kill()
            reader.wait()
            survivor.stdin.write(b"get 0 1\n")
        deadline, blocked_count = get_time() + TIMEOUT, 0
        for survivor in survivors:
            timeout = max(0, deadline - get_time())
            blocked_count += not select.select([survivor.stdout], [], [], timeout)[0]
            survivor.kill()
            survivor.wait()
    print(f"readers blocked for {TIMEOUT} s: expected 0, actual {blocked_count} of {len(names)}")
    return int(blocked_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
