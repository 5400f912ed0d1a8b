"""SQLite in WAL mode keeps each transaction whose COMMIT returned while its node failed.

Writers on node 1 commit to one database each with synchronous=FULL, and print each committed key.
Node 0 keeps the databases open. Node 1 is killed, or only its daemon with --crash. --control kills
only the writers.
"""

import sqlite3
import subprocess
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict

DATABASE_COUNT, ROUND_COUNT = 24, 4
WRITER_SOURCE = """
import itertools, os, sqlite3, sys
connection = sqlite3.connect(sys.argv[1], isolation_level=None)
connection.execute("PRAGMA synchronous=FULL")
for key in itertools.count():
    connection.execute("INSERT INTO frames VALUES (?)", (key,))
    os.write(1, b"%d\\n" % key)
"""


def count_lost_rows(cluster: ControlledCluster, round_index: int) -> int:
    names = [f"{round_index}-{index}.db" for index in range(DATABASE_COUNT)]
    survivors = [sqlite3.connect(cluster.get_path(0, name), isolation_level=None) for name in names]
    for survivor in survivors:
        survivor.executescript("PRAGMA journal_mode=WAL; CREATE TABLE frames (key)")
    command = [sys.executable, "-c", WRITER_SOURCE]
    writers = [
        subprocess.Popen([*command, cluster.get_path(1, name)], stdout=subprocess.PIPE, bufsize=0)
        for name in names
    ]
    for writer in writers:
        assert writer.stdout.readline() == b"0\n", "a writer failed before its first commit"
    time.sleep(1)
    if "--control" not in sys.argv:
        cluster.control_node(1, "crash" if "--crash" in sys.argv else "kill")
    time.sleep(20 if "--crash" in sys.argv else 1)
    for writer in writers:
        writer.kill()
    loss_count = 0
    for name, writer, survivor in zip(names, writers, survivors, strict=True):
        keys = set(map(int, writer.communicate()[0].split()))
        survivor.execute("INSERT INTO frames VALUES (-1)")
        survivor.close()
        reader = sqlite3.connect(cluster.get_path(2, name))
        loss_count += len(keys - {key for (key,) in reader.execute("SELECT key FROM frames")})
        reader.close()
    return loss_count


def main() -> int:
    for round_index in range(ROUND_COUNT):
        with ControlledCluster(3, arguments=["--disk-latency", "0us"]) as cluster:
            loss_count = count_lost_rows(cluster, round_index)
        print(f"lost committed rows: expected=0 actual={loss_count}")
        if loss_count:
            return 1
    return 0


if __name__ == "__main__":
    exit_with_verdict(main)
