"""A node with one writer can be upgraded live while each disk command takes 1.4 s.

--control keeps the usual latency.
"""

import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs
from regressions.mapping.exit_hides_lost_stores import TIMEOUT, start_process


def append_records(path: str, connection: Connection) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    connection.send("opened")
    while not connection.poll(0.1):
        os.write(descriptor, b"record\n")


def main() -> int:
    with Cluster(1) as cluster:
        writer, connection = start_process(append_records, cluster.get_path(0, "log"))
        if "--control" not in sys.argv:
            cluster.inject_fault("slow-disk", "--latency", "1400ms")
        time.sleep(2)
        arguments = ("upgrade", "node", cluster.get_path(0), "--binary", BINARY)
        result = run_rollfs(*arguments, check=False, timeout=300)
        cluster.inject_fault("heal")
        connection.send("stop")
        writer.join(TIMEOUT)
    print(f"exit status of upgrade node: expected=0 actual={result.returncode} {result.stderr}")
    return int(result.returncode != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
