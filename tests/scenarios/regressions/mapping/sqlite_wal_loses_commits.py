"""SQLite in WAL mode keeps its committed transactions when one node dies.

Node 1 keeps a connection open. Node 0 commits rows with synchronous=FULL, stays idle for 2 s
without a transaction, and is killed. Node 1 then commits one row and closes the database. A new
connection on node 2 lacks the rows of node 0, or finds the database corrupt if node 0 had run a
checkpoint. The control kills only the writing process instead of its node.
"""

import contextlib
import sqlite3
import subprocess
import sys
import time

from fault_cluster import Cluster, exit_with_verdict

ROW_COUNTS = (50, 1000)  # The larger count includes automatic checkpoints.
IDLE_DURATION = 2
WRITER_SOURCE = """
import sqlite3, sys
connection = sqlite3.connect(sys.argv[1], isolation_level=None)
connection.execute("PRAGMA synchronous=FULL")
for index in range(int(sys.argv[2])):
    connection.execute("INSERT INTO frames VALUES (0, randomblob(3000))")
print("committed", flush=True)
sys.stdin.read()
"""


def open_database(cluster: Cluster, node: int) -> contextlib.closing[sqlite3.Connection]:
    return contextlib.closing(
        sqlite3.connect(cluster.get_path(node, "farm.db"), timeout=60, isolation_level=None)
    )


def run_test(row_count: int, is_control: bool) -> tuple[int, str]:
    with Cluster(3) as cluster:
        with open_database(cluster, 1) as survivor:
            survivor.execute("PRAGMA journal_mode=WAL")
            survivor.execute("CREATE TABLE frames (node, data)")
            writer = subprocess.Popen(
                [
                    sys.executable,
                    "-c",
                    WRITER_SOURCE,
                    cluster.get_path(0, "farm.db"),
                    str(row_count),
                ],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
            if writer.stdout.readline() != "committed\n":
                raise RuntimeError("the writer failed before its last commit")
            time.sleep(IDLE_DURATION)
            if not is_control:
                cluster.control_node(0, "kill")
            writer.kill()
            writer.wait(30)
            try:
                survivor.execute("INSERT INTO frames VALUES (1, 'survivor')")
            except sqlite3.DatabaseError as error:
                print(f"insert on node 1: {error}")
        with open_database(cluster, 2) as reader:
            try:
                return (
                    reader.execute("SELECT count(*) FROM frames WHERE node = 0").fetchone()[0],
                    reader.execute("PRAGMA integrity_check(1)").fetchone()[0],
                )
            except sqlite3.DatabaseError as error:
                return 0, str(error)


def main() -> int:
    results = [run_test(row_count, "--control" in sys.argv) for row_count in ROW_COUNTS]
    expected_results = [(row_count, "ok") for row_count in ROW_COUNTS]
    print(
        f"committed rows of node 0 and integrity_check: expected={expected_results} "
        f"actual={results}"
    )
    return int(results != expected_results)


if __name__ == "__main__":
    exit_with_verdict(main)
