"""Under protocol 1.3, no call that follows a growing file finds a wrong end or wrong data.

Node 0 runs release 1.3.1 and appends. Node 1 only reads. Node 2 reads through O_RDWR. Node 3 also
appends. Those three are upgraded live during the load. --control stays at protocol 1.4.
"""

import collections
import mmap
import multiprocessing
import os
import sys
import time

from fault_cluster import BINARY, MIB, Cluster, exit_with_verdict, get_time, run_rollfs, write_file
from releases import PREVIOUS_BINARY

RECORD, DURATION_S = b"x" * 100, 12
CHECKS = ("sendfile", "copy_file_range", "load", "lseek", "fstat")
# The bounds of the file size.
started_size = multiprocessing.Value("q", len(RECORD))
finished_size = multiprocessing.Value("q", len(RECORD))


def append_record(descriptor: int) -> None:
    with started_size.get_lock():
        started_size.value += len(RECORD)
    assert os.write(descriptor, RECORD) == len(RECORD)
    with finished_size.get_lock():
        finished_size.value += len(RECORD)


def find_end(operation: str, descriptor: int, target: int, offset: int) -> int:
    """Returns -1 for wrong data."""
    if operation == "lseek":
        return os.lseek(descriptor, 0, os.SEEK_END)
    if operation == "fstat":
        return os.fstat(descriptor).st_size
    os.lseek(target, 0, os.SEEK_SET)
    if operation == "sendfile":
        size = os.sendfile(target, descriptor, offset, MIB)
    else:
        size = os.copy_file_range(descriptor, target, MIB, offset)
    return offset + size if os.pread(target, size, 0) == b"x" * size else -1


def repeat_operation(path: str, operation: str, flags: int) -> collections.Counter[str]:
    descriptor = os.open(path, flags)
    target = os.memfd_create("copy")
    if operation == "copy_file_range":
        target = os.open(os.path.dirname(path), os.O_TMPFILE | os.O_RDWR)
    results: collections.Counter[str] = collections.Counter()
    deadline = get_time() + DURATION_S
    while get_time() < deadline:
        min_size, is_right = finished_size.value, True
        if operation == "append":
            append_record(descriptor)
        elif operation == "load":
            with mmap.mmap(descriptor, min_size, prot=mmap.PROT_READ) as mapping:
                is_right = mapping[-len(RECORD) :] == RECORD
        else:
            end = find_end(operation, descriptor, target, min_size - len(RECORD))
            if not (is_right := min_size <= end <= started_size.value) and not results["wrong"]:
                print(f"{path} {operation}: expected {min_size}..{started_size.value}, got {end}")
        results["right" if is_right else "wrong"] += 1
        time.sleep(0.0005)
    return results


def main() -> int:
    with Cluster(4) as cluster:
        if "--control" not in sys.argv:
            run_rollfs("upgrade", "rollback", cluster.get_path(0))
            release = PREVIOUS_BINARY
            run_rollfs("upgrade", "node", cluster.get_path(0), "--binary", release)
        write_file(cluster.get_path(0, "log"), RECORD)
        jobs = [(node, "append", os.O_WRONLY | os.O_APPEND) for node in (0, 3)]
        for node, flags in ((1, os.O_RDONLY), (2, os.O_RDWR), (3, os.O_RDONLY)):
            jobs += [(node, operation, flags) for operation in CHECKS]
        with multiprocessing.Pool(len(jobs)) as pool:
            arguments = [(cluster.get_path(node, "log"), *rest) for node, *rest in jobs]
            pending = pool.starmap_async(repeat_operation, arguments, 1)
            time.sleep(DURATION_S / 2)
            for node in (1, 2, 3):
                run_rollfs("upgrade", "node", cluster.get_path(node), "--binary", BINARY)
            results = pending.get(120)
    print([(*job[:2], result["right"]) for job, result in zip(jobs, results, strict=True)])
    wrong_count = sum(result["wrong"] for result in results)
    print(f"wrong results: expected=0 actual={wrong_count}")
    return int(wrong_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
