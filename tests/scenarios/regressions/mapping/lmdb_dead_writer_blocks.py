"""An LMDB writer gets the mutex when its holder's node has died, and not when a reader's node has.

A writer on node 0 stays inside a transaction, and one on node 1 waits for it. A reader's node is
killed first, and then node 0. Finally two nodes write concurrently.
"""

import os
import select
import subprocess
import time

from fault_cluster import Cluster, exit_with_verdict
from regressions.mapping.lmdb_hides_last_commit import SOURCE, start_client

TIMEOUT, ROW_COUNT = 60, 20
COMMIT_CALL = "check_result(mdb_txn_commit(transaction));"
PAUSE_CALL = 'if (index == 1000 && flags == 0) puts("paused"), getchar(), getchar();'


def main() -> int:
    with Cluster(5) as cluster:
        command = ["cc", "-xc", "-", "-llmdb", "-o", f"{cluster.directory}/client"]
        source = SOURCE.replace(COMMIT_CALL, PAUSE_CALL + COMMIT_CALL)
        subprocess.run(command, input=source, text=True, check=True)
        os.mkdir(cluster.get_path(0, "database"))
        holder = start_client(cluster, 0, "put 999 1001")
        assert [holder.stdout.readline() for _ in range(2)] == [b"999\n", b"paused\n"]
        waiter = start_client(cluster, 1, f"put 0 {ROW_COUNT}")
        reader = start_client(cluster, 2, "get 999 1000")
        assert reader.stdout.readline() == b"999\n"
        time.sleep(1)
        cluster.control_node(2, "kill")
        reader.kill()
        has_entered_early = bool(select.select([waiter.stdout], [], [], 12)[0])
        cluster.control_node(0, "kill")
        holder.kill()
        is_blocked = not select.select([waiter.stdout], [], [], TIMEOUT)[0]
        print(f"expected False twice, actual {has_entered_early=} {is_blocked=}")
        if has_entered_early or is_blocked:
            waiter.kill()
            return 1
        for writer in (start_client(cluster, 3, f"put {ROW_COUNT} {2 * ROW_COUNT}"), waiter):
            writer.communicate(timeout=TIMEOUT)
        output = start_client(cluster, 4, "get 0 1001").communicate(timeout=TIMEOUT)[0]
    wrong_keys = set(map(int, output.split())) ^ {*range(2 * ROW_COUNT), 999}
    print(f"missing or uncommitted keys: expected none, actual {wrong_keys}")
    return int(bool(wrong_keys))


if __name__ == "__main__":
    exit_with_verdict(main)
