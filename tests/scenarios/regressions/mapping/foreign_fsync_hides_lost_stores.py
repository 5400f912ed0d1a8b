"""The fsync of another job does not hide a loss of stores from the readers of the file.

For each file, a job on node 1 stores to a shared mapping, and the daemon crashes. After the rejoin,
a second job there opens the file for writing and calls fsync. The first job then exits with status
0, without checking a result. Node 0 must read the stores or get EIO, until `sync FILE`.
- `closed`: the second job has closed its descriptor before that exit.
- `open`: it has not, so only the RELEASE after the exit marks the file.
- `rewritten`: it has truncated and rewritten the file, which must keep that content.
--control omits the fsync.
"""

import os
import subprocess
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, write_file
from regressions.mapping.exit_hides_lost_stores import DATA, classify_result, start_process
from shared_mapping import map_file
from uncommitted_changes import get_error

NAMES = ("closed", "open", "rewritten")
RELEASE_TIMEOUT = 20
NEW_DATA = bytes(byte ^ 0xFF for byte in DATA)
RIGHT_RESULTS = {"durable", "signaled", "EIO"}


def store_and_exit(path: str, connection: Connection) -> None:
    mapping = map_file(os.open(path, os.O_RDWR), len(DATA))
    mapping[:] = DATA
    connection.send("stored")
    connection.recv()
    os._exit(0)


def main() -> int:
    with ControlledCluster(2) as cluster:
        for name in NAMES:
            write_file(cluster.get_path(1, name), bytes(len(DATA)))
        jobs = {name: start_process(store_and_exit, cluster.get_path(1, name)) for name in NAMES}
        cluster.control_node(1, "crash")
        cluster.wait_until_healthy()
        time.sleep(3)  # The scans of /proc end.
        actual = {}
        for name, (job, connection) in jobs.items():
            path = cluster.get_path(0, name)
            with open(cluster.get_path(1, name), "ab", buffering=0) as file:
                if "--control" not in sys.argv:
                    print(f"errno of the second job: {get_error(os.fsync, file.fileno())}")
                if name != "open":
                    file.close()
                if name == "rewritten":
                    write_file(path, NEW_DATA)
                if job.is_alive():
                    connection.send("exit")
                deadline = time.monotonic() + (RELEASE_TIMEOUT if name == "open" else 0)
                while classify_result(job, path) == "lost" and time.monotonic() < deadline:
                    time.sleep(0.1)
                actual[name] = classify_result(job, path)
                if name == "rewritten" and get_error(read_file, path) == 0:
                    actual[name] = "intact" if read_file(path) == NEW_DATA else "changed"
            subprocess.run(["sync", path], check=False, capture_output=True)
            actual[f"errno of {name} after sync"] = str(get_error(read_file, path))
    print(f"results: expected={RIGHT_RESULTS}, rewritten intact, errno 0 after sync {actual=}")
    is_readable = all(actual[f"errno of {name} after sync"] == "0" for name in NAMES)
    is_reported = {actual["closed"], actual["open"]} <= RIGHT_RESULTS
    return int(not (is_reported and actual["rewritten"] == "intact" and is_readable))


if __name__ == "__main__":
    exit_with_verdict(main)
