"""An LMDB writer gets the mutex of a dead node, although no other node has used the file since."""

import os
import select
import subprocess
import time

from fault_cluster import Cluster, exit_with_verdict
from regressions.mapping.lmdb_dead_writer_blocks import COMMIT_CALL, PAUSE_CALL, TIMEOUT
from regressions.mapping.lmdb_hides_last_commit import SOURCE, start_client


def main() -> int:
    with Cluster(2) as cluster:
        command = ["cc", "-xc", "-", "-llmdb", "-o", f"{cluster.directory}/client"]
        source = SOURCE.replace(COMMIT_CALL, PAUSE_CALL + COMMIT_CALL)
        subprocess.run(command, input=source, text=True, check=True)
        os.mkdir(cluster.get_path(0, "database"))
        holder = start_client(cluster, 1, "put 1000 1001")
        assert holder.stdout.readline() == b"paused\n"
        waiter = start_client(cluster, 0, "put 0 1")
        time.sleep(1)
        cluster.control_node(1, "kill")
        holder.kill()
        is_blocked = not select.select([waiter.stdout], [], [], TIMEOUT)[0]
        waiter.kill()
        waiter.wait()
    print(f"expected False, actual {is_blocked=}")
    return int(is_blocked)


if __name__ == "__main__":
    exit_with_verdict(main)
