"""Each io_uring write goes to its offset or to the end, across upgrades and crashes of its daemon.

Node 0 starts on release 1.3.1, and is then upgraded, crashes, is upgraded and crashes. Its jobs
overwrite, overwrite with RWF_NOAPPEND, and append beside another node, all by io_uring.
Only the first upgrade may refuse a call, once and with EINTR, and not a plain overwrite.
"""

import collections
import ctypes
import errno
import multiprocessing
import os
import time
from multiprocessing.sharedctypes import Synchronized
from multiprocessing.synchronize import Event

from fault_cluster import BINARY, KIB, Cluster, exit_with_verdict, read_file, run_rollfs, write_file
from io_uring import IORING_OP_WRITE, Ring
from releases import PREVIOUS_BINARY

RECORD_SIZE, FILE_SIZE, OFFSET = 16, 64 * KIB, 8 * KIB
RWF_NOAPPEND = 0x20
# The open flags and the RWF flags.
JOBS = {
    "overwrite": (0, 0),
    "no_append": (os.O_APPEND, RWF_NOAPPEND),
    "log": (os.O_APPEND, 0),
}


def make_record(node: int, index: int) -> bytes:
    return b"%d %013d\n" % (node, index)


def write_records(
    path: str, node: int, phase: Synchronized, stop: Event, results: multiprocessing.Queue
) -> None:
    name = os.path.basename(path)
    open_flags, write_flags = JOBS[name]
    descriptor, ring = os.open(path, os.O_WRONLY | open_flags), Ring()
    count, errors = 0, collections.Counter[tuple[int, int]]()
    while not stop.is_set():
        buffer = ctypes.create_string_buffer(make_record(node, count))
        fields = (descriptor, OFFSET, ctypes.addressof(buffer), RECORD_SIZE, write_flags)
        ring.submit_entry(IORING_OP_WRITE, 0, *fields)
        if (result := ring.wait_for_result()) == RECORD_SIZE:
            count += 1
        else:
            errors[phase.value, -result] += 1
    results.put((name, node, count, dict(errors)))


def has_right_content(content: bytes, name: str, node: int, count: int) -> bool:
    if name == "log":
        records = [line for line in content.splitlines(keepends=True) if line[:1] == b"%d" % node]
        return records == [make_record(node, index) for index in range(count)]
    record = make_record(node, count - 1)
    return content == bytes(OFFSET) + record + bytes(FILE_SIZE - OFFSET - RECORD_SIZE)


def main() -> int:
    with Cluster(2, arguments=["--binary", PREVIOUS_BINARY]) as cluster:
        for name in JOBS:
            write_file(cluster.get_path(0, name), bytes(0 if name == "log" else FILE_SIZE))
        phase, stop = multiprocessing.Value("i", 0), multiprocessing.Event()
        results: multiprocessing.Queue = multiprocessing.Queue()
        writers = [(name, 0) for name in JOBS] + [("log", 1)]
        for name, node in writers:
            arguments = (cluster.get_path(node, name), node, phase, stop, results)
            multiprocessing.Process(target=write_records, args=arguments, daemon=True).start()
        time.sleep(1)
        for is_crash in (False, True, False, True):
            if is_crash:
                cluster.control_node(0, "crash")
            else:
                run_rollfs("upgrade", "node", cluster.get_path(0), "--binary", BINARY)
            cluster.wait_until_healthy()
            time.sleep(1)
            phase.value += 1
        stop.set()
        violations = []
        for name, node, count, errors in [results.get(timeout=60) for _ in writers]:
            may_fail = name != "overwrite" and node == 0
            if errors and not (may_fail and errors == {(0, errno.EINTR): 1}):
                violations.append(f"{name} on node {node}: errors by phase and errno {errors}")
            if not has_right_content(read_file(cluster.get_path(1, name)), name, node, count):
                violations.append(f"{name} on node {node}: wrong content after {count} writes")
    print(f"violations: expected=[] actual={violations}")
    return int(bool(violations))


if __name__ == "__main__":
    exit_with_verdict(main)
