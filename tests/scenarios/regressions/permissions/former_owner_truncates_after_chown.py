"""After a chown has returned, no truncation by the former owner takes effect.

Two nodes have read the attributes of a file of mode 0600. Root on one node takes the file, and its
owner on another calls truncate a few ms later. If that succeeds, the time that it sets must precede
the return of the chown. The network's round trip of 20 ms only widens the race. --control starts
the truncation after the chown has returned.
"""

import itertools
import multiprocessing
import os
import random
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import Cluster, exit_with_verdict, write_file

USER_ID, ROUND_COUNT = 1000, 120


def serve_changes(directory: str, connection: Connection) -> None:
    os.chdir(directory)
    os.setgroups([])
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    while name := connection.recv():
        time.sleep(random.uniform(0, 0.03))
        try:
            os.truncate(name, 0)
            connection.send(True)
        except PermissionError:
            connection.send(False)


def main() -> int:
    with Cluster(3, arguments=["--network-rtt", "20ms"]) as cluster:
        os.chmod(cluster.get_path(0), 0o755)
        connection, job_connection = multiprocessing.Pipe()
        arguments = (f"{cluster.directory}/mnt", job_connection)
        job = multiprocessing.Process(target=serve_changes, args=arguments, daemon=True)
        job.start()
        late_count = 0
        node_pairs = itertools.cycle(itertools.permutations(range(3), 2))
        for name, (owner_node, root_node) in zip(
            map(str, range(ROUND_COUNT)), node_pairs, strict=False
        ):
            path = cluster.get_path(root_node, name)
            write_file(path, b"data")
            os.chmod(path, 0o600)
            os.chown(path, USER_ID, 0)
            os.stat(cluster.get_path(owner_node, name))
            if "--control" not in sys.argv:
                connection.send(f"{owner_node}/{name}")
            os.chown(path, 0, 0)
            return_time = time.time_ns()
            if "--control" in sys.argv:
                connection.send(f"{owner_node}/{name}")
            if connection.recv() and (delay := os.stat(path).st_mtime_ns - return_time) > 0:
                print(f"file {name} was truncated {delay / 1e6:.1f} ms after the chown returned")
                late_count += 1
        connection.send(None)
        job.join()
    print(f"late truncations in {ROUND_COUNT} rounds: expected=0 actual={late_count}")
    return int(late_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
