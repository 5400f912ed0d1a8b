"""A reader's descriptor works again once the writer of lost stores is gone, also after an upgrade.

A reader on node 1 has two files open with O_RDONLY. A job maps each and stores, and the daemon
crashes. Node 0 then truncates, rewrites and synchronizes both files.
- `reported`: the job gets EIO from fsync and closes. The node is upgraded before the last read.
- `signaled`: the job has no descriptor, and is terminated by SIGBUS.
--control omits the upgrade and the second file.
"""

import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import BINARY, ControlledCluster, exit_with_verdict, run_rollfs, write_file
from regressions.mapping.exit_hides_lost_stores import DATA, TIMEOUT, start_process
from shared_mapping import map_file
from uncommitted_changes import get_error


def run_job(path: str, connection: Connection) -> None:
    descriptor = os.open(path, os.O_RDWR)
    mapping = map_file(descriptor, len(DATA))
    if path.endswith("signaled"):
        os.close(descriptor)
    mapping[:] = DATA
    connection.send("stored")
    connection.recv()
    os._exit(get_error(os.fsync, descriptor))


def run_reader(path: str, connection: Connection) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    connection.send("opened")
    while connection.recv():
        connection.send(get_error(os.pread, descriptor, len(DATA), 0))


def main() -> int:
    has_trigger = "--control" not in sys.argv
    with ControlledCluster(2) as cluster:
        names = ["reported", "signaled"] if has_trigger else ["reported"]
        for name in names:
            write_file(cluster.get_path(1, name), bytes(len(DATA)))
        readers = {name: start_process(run_reader, cluster.get_path(1, name)) for name in names}
        jobs = {name: start_process(run_job, cluster.get_path(1, name)) for name in names}
        cluster.control_node(1, "crash")
        cluster.wait_until_healthy()
        time.sleep(3)  # The scans of /proc end.
        jobs["reported"][1].send("fsync")
        for name, (job, _) in jobs.items():
            job.join(TIMEOUT)
            assert job.exitcode, f"job={name} has exitcode={job.exitcode}"
            write_file(cluster.get_path(0, name), DATA)
        time.sleep(1)

        def read_through_descriptor(name: str) -> int:
            readers[name][1].send("read")
            return readers[name][1].recv()

        actual = {name: read_through_descriptor(name) for name in names}
        if has_trigger:
            run_rollfs("upgrade", "node", cluster.get_path(1), "--binary", BINARY)
        actual["reported, after the upgrade"] = read_through_descriptor("reported")
        for reader, _ in readers.values():
            reader.kill()
            reader.join()
    print(f"errno of the reads: expected=0 {actual=}")
    return int(any(actual.values()))


if __name__ == "__main__":
    exit_with_verdict(main)
