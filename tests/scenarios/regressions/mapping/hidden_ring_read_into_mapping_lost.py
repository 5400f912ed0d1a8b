"""A slow io_uring read into a shared mapping keeps its data or fails fsync, whatever /proc shows.

The source is a second volume whose disk pauses. Each job hides its read in another way:
- `multishot`: a poll with two completions makes the counters of the ring equal.
- `exited_main_thread`: /proc/PID/fd and /proc/PID/maps are empty.
- `registered_ring`: the ring has no descriptor.
- `registered_file`: the source has none.
- `closed_source`: the same, without a registration.
Another node calls stat on each target, and the node of the targets writes back a large mapping. The
pages of the `old` jobs have then been watched for 7 s, and the node can keep them. It releases
those of the `young` jobs without a scan, so their fsync must fail. That needs a sign of the source.
"""

import ctypes
import os
import select
import threading
import time
from multiprocessing.connection import Connection

from fault_cluster import Cluster, exit_with_verdict, read_file, write_file
from io_uring import IORING_OP_READ, Ring, libc
from regressions.mapping.exit_hides_lost_stores import TIMEOUT, start_process
from shared_mapping import map_file
from slow_mapped_read import DATA, PAUSE_DURATION, RELEASE_AGE, write_back_large_mapping
from uncommitted_changes import get_error

IORING_OP_POLL_ADD, IORING_POLL_ADD_MULTI = 6, 1
IOSQE_FIXED_FILE, IOSQE_ASYNC = 1, 16
YOUNG_VARIANTS = ("multishot", "exited_main_thread", "registered_ring", "registered_file")
VARIANTS = {"old": (*YOUNG_VARIANTS, "closed_source"), "young": YOUNG_VARIANTS}


def complete_poll_twice(ring: Ring) -> None:
    event = os.eventfd(0)
    ring.submit_entry(IORING_OP_POLL_ADD, 0, event, 0, 0, IORING_POLL_ADD_MULTI, select.POLLIN)
    for _ in range(2):
        os.eventfd_write(event, 1)
        assert ring.wait_for_result() & select.POLLIN, "the poll has failed"
        os.eventfd_read(event)


def copy_file(source_path: str, target_path: str, connection: Connection) -> None:
    source, target = os.open(source_path, os.O_RDONLY), os.open(target_path, os.O_RDWR)
    mapping, ring, flags = map_file(target, len(DATA)), Ring(), IOSQE_ASYNC
    if target_path.endswith("multishot"):
        complete_poll_twice(ring)
    elif target_path.endswith("registered_ring"):
        ring.close_descriptors()
    elif target_path.endswith("registered_file"):
        ring.register_file(source)
        os.close(source)
        source, flags = 0, flags | IOSQE_FIXED_FILE
    connection.send("mapped")
    connection.recv()
    ring.submit_entry(IORING_OP_READ, flags, source, 0, ctypes.addressof(mapping), len(DATA), 0)
    time.sleep(1)  # The read pins its buffer.
    if target_path.endswith("closed_source"):
        os.close(source)
    connection.send("reading")
    assert ring.wait_for_result() == len(DATA), "the read was short"
    connection.send(get_error(os.fsync, target))
    os._exit(0)


def run_job(paths: tuple[str, str], connection: Connection) -> None:
    thread = threading.Thread(target=copy_file, args=(*paths, connection))
    thread.start()
    if paths[1].endswith("exited_main_thread"):
        libc.pthread_exit(None)
    thread.join()


def receive_message(connection: Connection) -> object:
    assert connection.poll(TIMEOUT), f"a job has sent nothing for {TIMEOUT} s"
    return connection.recv()


def main() -> int:
    with Cluster(1, arguments=["-o", "hard"]) as inputs, Cluster(2) as cluster:
        write_file(inputs.get_path(0, "source"), DATA)
        inputs.control_node(0, "stop")  # Empties the cache.
        inputs.control_node(0, "start")
        jobs = {}
        for name in (f"{age}_{variant}" for age in VARIANTS for variant in VARIANTS[age]):
            write_file(cluster.get_path(1, name), bytes(len(DATA)))
            paths = (inputs.get_path(0, "source"), cluster.get_path(1, name))
            jobs[name] = start_process(run_job, paths)
        inputs.inject_fault("pause-disk", "--duration", f"{PAUSE_DURATION}s")
        for age in VARIANTS:
            connections = {name: job[1] for name, job in jobs.items() if name.startswith(age)}
            for connection in connections.values():
                connection.send("read")
            for name, connection in connections.items():
                receive_message(connection)
                os.stat(cluster.get_path(0, name))
            time.sleep(RELEASE_AGE if age == "old" else 0)
        write_back_large_mapping(cluster, cluster.get_path(1))
        actual = {}
        for name, (job, connection) in jobs.items():
            error_code = receive_message(connection)
            job.join(TIMEOUT)
            is_saved = not error_code and read_file(cluster.get_path(0, name)) == DATA
            actual[name] = "reported" if error_code else "saved" if is_saved else "lost"
    print(f"results of the reads: expected=none lost {actual=}")
    return int("lost" in actual.values())


if __name__ == "__main__":
    exit_with_verdict(main)
