"""A job never reads older data than its own stores without an error.

Each job on node 1 stores to a shared mapping, and its daemon crashes. After the rejoin, it reads
the stored range, and exits with status 0 if that succeeds:
- `unlinked` calls pread on its unlinked scratch file.
- `named` calls pread on a file with a name.
- `load` loads from its mapping, after another process of the node has loaded the page. Only
  its own scenarios run it: for written blocks, it is a known issue.
--control omits the crash.
"""

import os
import sys
import time
from multiprocessing.connection import Connection, wait

from fault_cluster import ControlledCluster, exit_with_verdict, write_file
from regressions.mapping.exit_hides_lost_stores import DATA, TIMEOUT, start_process
from shared_mapping import map_file

STALE_STATUS = 42


def run_job(path: str, connection: Connection) -> None:
    variant = os.path.basename(path)
    descriptor = os.open(path, os.O_RDWR)
    if variant == "unlinked":
        os.unlink(path)
    mapping = map_file(descriptor, len(DATA))
    mapping[:] = DATA
    assert mapping.raw == DATA, "the stores are not visible"
    connection.send("stored")
    connection.recv()
    try:
        actual = mapping.raw if variant == "load" else os.pread(descriptor, len(DATA), 0)
    except OSError:
        os._exit(1)
    os._exit(0 if actual == DATA else STALE_STATUS)


def load_pages(path: str, connection: Connection) -> None:
    """Dies of SIGBUS if the file has been marked, as after a timeout of the scan of /proc."""
    connection.send("started")
    mapping = map_file(os.open(path, os.O_RDWR), len(DATA))
    connection.send(mapping.raw)
    connection.recv()


def main(variants: tuple[str, ...] = ("unlinked", "named"), has_holes: bool = False) -> int:
    with ControlledCluster(2) as cluster:
        for name in variants:
            write_file(cluster.get_path(1, name), b"" if has_holes else bytes(len(DATA)))
            os.truncate(cluster.get_path(1, name), len(DATA))
        jobs = {name: start_process(run_job, cluster.get_path(1, name)) for name in variants}
        if "--control" not in sys.argv:
            cluster.control_node(1, "crash")
        cluster.wait_until_healthy()
        time.sleep(3)  # The scans of /proc end.
        loader, loader_connection = start_process(load_pages, cluster.get_path(1, variants[-1]))
        assert wait([loader_connection, loader.sentinel], TIMEOUT), "the load has not ended"
        actual = {}
        for name, (job, connection) in jobs.items():
            if job.is_alive():
                connection.send("read")
            job.join(TIMEOUT)
            assert job.exitcode is not None, f"job={name} still runs after {TIMEOUT} s"
            actual[name] = {0: "current", STALE_STATUS: "stale"}.get(job.exitcode, "error")
        loader.kill()
        loader.join()
    print(f"reads of the jobs: expected=current or error {actual=}")
    return int("stale" in actual.values())


if __name__ == "__main__":
    exit_with_verdict(main)
