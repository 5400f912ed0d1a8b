"""SQLite keeps its committed rows if a process on a node of 1.1.1 has several read transactions.

Its lock on the last read mark, byte 127, merges with that on byte 128. There is no fault.
--control has one read transaction less.
"""

import os
import sqlite3
import sys

from fault_cluster import Cluster, exit_with_verdict, run_rollfs

READER_COUNT = 3 if "--control" in sys.argv else 4


def main() -> int:
    connections: list[sqlite3.Connection] = []
    committed_rows: set[int] = set()
    with Cluster(2, arguments=["--disk-latency", "0s", "--network-rtt", "0s"]) as cluster:

        def open_connection(node: int) -> sqlite3.Connection:
            path = cluster.get_path(node, "jobs.db")
            connections.append(sqlite3.connect(path, isolation_level=None, timeout=2))
            return connections[-1]

        def insert_row(connection: sqlite3.Connection, row: int) -> None:
            connection.execute("INSERT INTO jobs VALUES(?)", (row,))
            committed_rows.add(row)

        run_rollfs("upgrade", "rollback", cluster.get_path(0))
        cluster.control_node(1, "stop")
        cluster.control_node(1, "start", "--binary", os.environ["ROLLFS_1_1_1_BINARY"])
        old_writer = open_connection(1)
        old_writer.executescript("PRAGMA journal_mode=WAL; CREATE TABLE jobs(id)")
        for row in range(READER_COUNT):
            insert_row(old_writer, row)
            open_connection(1).executescript("BEGIN; SELECT id FROM jobs")
        try:
            writers = [open_connection(0), old_writer]
            for row in range(100, 500):
                insert_row(writers[row % 2], row)
        except sqlite3.Error as error:
            print(f"a write was refused: {error}")
        for connection in reversed(connections):
            connection.close()
        reader = open_connection(0)
        rows = {row for (row,) in reader.execute("SELECT id FROM jobs")}
        reader.close()
    print(f"lost rows of {len(committed_rows)}: expected=0 actual={len(committed_rows - rows)}")
    return int(not committed_rows <= rows)


if __name__ == "__main__":
    exit_with_verdict(main)
