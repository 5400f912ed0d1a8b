"""A load from a writable mapping returns during a freeze, like any other read.

--control maps the file through O_RDONLY.
"""

import mmap
import os
import sys
from multiprocessing.connection import Connection

from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file
from regressions.mapping.exit_hides_lost_stores import TIMEOUT, start_process

DATA, LOAD_TIMEOUT = b"data", 10


def load_page(path: str, connection: Connection) -> None:
    if "--control" in sys.argv:
        mapping = mmap.mmap(os.open(path, os.O_RDONLY), 0, access=mmap.ACCESS_READ)
    else:
        mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)
    connection.send("mapped")
    connection.recv()
    connection.send(mapping[:])


def main() -> int:
    with Cluster(2) as cluster:
        write_file(cluster.get_path(0, "table"), DATA)
        job, connection = start_process(load_page, cluster.get_path(0, "table"))
        run_rollfs("freeze", cluster.get_path(1), "--timeout", "120s")
        connection.send("load")
        has_returned = connection.poll(LOAD_TIMEOUT)
        run_rollfs("thaw", cluster.get_path(1))
        assert connection.poll(TIMEOUT) and connection.recv() == DATA, "the load has failed"
        job.join(TIMEOUT)
    print(f"the load returns within {LOAD_TIMEOUT} s: expected=True actual={has_returned}")
    return int(not has_returned)


if __name__ == "__main__":
    exit_with_verdict(main)
