"""SQLite in WAL mode keeps its committed rows while one of two nodes runs release 1.3.1.

The writers take turns, and there is no fault. --control runs ROLLFS_BINARY on both nodes, also
under protocol 1.3.
"""

import subprocess
import sys

from fault_cluster import Cluster, exit_with_verdict, run_rollfs
from releases import PREVIOUS_BINARY

IS_CONTROL = "--control" in sys.argv
ROW_COUNT = 200
WRITER_SOURCE = """
import sqlite3, sys
database = sqlite3.connect(sys.argv[1], isolation_level=None, timeout=60)
for line in sys.stdin:
    try:
        print(database.execute(line).fetchall(), flush=True)
    except sqlite3.Error as error:
        print("error", error, flush=True)
"""


def start_client(path: str) -> subprocess.Popen:
    return subprocess.Popen(
        [sys.executable, "-c", WRITER_SOURCE, path],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )


def execute_statement(client: subprocess.Popen, statement: str) -> str:
    print(statement, file=client.stdin, flush=True)
    return client.stdout.readline().strip()


def run_test() -> int:
    with Cluster(2) as cluster:
        run_rollfs("upgrade", "rollback", cluster.get_path(0))
        if not IS_CONTROL:
            cluster.control_node(1, "stop")
            cluster.control_node(1, "start", "--binary", PREVIOUS_BINARY)
        clients = [start_client(cluster.get_path(node, "jobs.db")) for node in range(2)]
        assert "wal" in execute_statement(clients[0], "PRAGMA journal_mode=WAL"), (
            "WAL mode was refused"
        )
        execute_statement(clients[0], "CREATE TABLE jobs(id)")
        for client in clients:
            execute_statement(client, "PRAGMA synchronous=FULL")
        committed_rows = [
            row
            for row in range(ROW_COUNT)
            if execute_statement(clients[row % 2], f"INSERT INTO jobs VALUES({row})") == "[]"
        ]
        for client in clients:
            client.communicate(timeout=60)
        output = start_client(cluster.get_path(0, "jobs.db")).communicate(
            "SELECT id FROM jobs", timeout=60
        )[0]
    loss_count = sum(f"({row},)" not in output for row in committed_rows)
    print(f"SELECT returned {output[:80]!r}")
    print(f"lost rows of {len(committed_rows)} committed: expected 0, actual {loss_count}")
    return int(loss_count > 0 or len(committed_rows) != ROW_COUNT)


if __name__ == "__main__":
    exit_with_verdict(run_test)
