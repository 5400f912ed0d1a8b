"""LMDB keeps a healthy node's synchronous commit after the death of a writer with MDB_NOSYNC.

Node 1 keeps the environment open, with the default flags. It commits one row after node 0 has been
killed, and closes. --control kills only the writer.
"""

import os
import signal
import subprocess
import sys

from fault_cluster import Cluster, exit_with_verdict
from regressions.mapping.lmdb_hides_last_commit import SOURCE, start_client

ROW_COUNT, ROUND_COUNT, LATER_KEY = 4, 3, 100


def has_violation(writer_flags: str) -> bool:
    with Cluster(3) as cluster:
        command = ["cc", "-xc", "-", "-llmdb", "-o", f"{cluster.directory}/client"]
        flags = f'strstr(arguments[1], "/mnt/0/") ? {writer_flags} : 0'
        source = "#include <string.h>" + SOURCE.replace("[1], 0,", f"[1], {flags},")
        subprocess.run(command, input=source, text=True, check=True)
        os.mkdir(cluster.get_path(1, "database"))
        survivor = start_client(cluster, 1, "put -1 0")
        survivor.stdout.readline()
        daemon_id = cluster.get_status(0)["pid"]
        writer = start_client(cluster, 0, f"put 0 {ROW_COUNT}")
        keys = {int(writer.stdout.readline()) for _ in range(ROW_COUNT)}
        if "--control" not in sys.argv:
            os.kill(daemon_id, signal.SIGSTOP)  # Takes effect sooner than the command.
            cluster.control_node(0, "kill")
        writer.kill()
        request = f"put {LATER_KEY} {LATER_KEY + 1}\n".encode()
        keys |= set(map(int, survivor.communicate(request, timeout=60)[0].split()))
        reader = start_client(cluster, 2, f"get 0 {LATER_KEY + 1}")
        missing_keys = keys - set(map(int, reader.communicate(timeout=60)[0].split()))
    print(f"expected no missing key and status 0, actual {missing_keys=} {survivor.returncode=}")
    return bool(missing_keys or survivor.returncode)


def main(writer_flags: str = "MDB_NOSYNC") -> int:
    return int(any(has_violation(writer_flags) for _ in range(ROUND_COUNT)))


if __name__ == "__main__":
    exit_with_verdict(main)
