"""Each call on a hard mount takes effect exactly once across daemon crashes and a disk path outage.

--control injects no fault.
"""

import fcntl
import itertools
import multiprocessing
import os
import sys
import time
from collections.abc import Callable
from multiprocessing.synchronize import Event

from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, write_file

RECORD_SIZE, OUTAGE_DURATION_S = 16, 18
APPEND_FLAGS = (0, os.RWF_APPEND)  # 0 uses O_APPEND.


def change_names(directory: str) -> None:
    first, second, third = (f"{directory}/child/{name}" for name in "abc")
    os.mkdir(f"{directory}/child")
    os.close(os.open(first, os.O_CREAT | os.O_EXCL | os.O_WRONLY))
    os.link(first, second)
    os.rename(first, third)
    os.symlink(third, first)
    for path in (first, second, third):
        os.unlink(path)
    os.rmdir(f"{directory}/child")


def change_data(directory: str) -> None:
    with open(f"{directory}/file", "w+b", 0) as file, open(f"{directory}/copy", "w+b", 0) as copy:
        data = os.urandom(2 * MIB)
        descriptor = file.fileno()
        assert os.pwritev(descriptor, [data[:100]], 0, os.RWF_APPEND) == 100
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
        assert file.write(data[100:]) == len(data) - 100
        os.fsync(descriptor)
        assert os.copy_file_range(descriptor, copy.fileno(), 3 * MIB, 0, 0) == len(data)
        assert os.pread(copy.fileno(), 3 * MIB, 0) == data


def change_attributes(directory: str) -> None:
    os.setxattr(directory, "user.a", b"1", os.XATTR_CREATE)
    os.chmod(directory, 0o700)
    os.removexattr(directory, "user.a")


def use_scratch_file(directory: str) -> None:
    with open(f"{directory}/scratch", "x+b", 0) as file:
        os.unlink(file.name)
        fcntl.fcntl(file.fileno(), fcntl.F_SETFL, os.O_APPEND)
        for _ in range(100):
            file.write(b"x")
        assert os.pread(file.fileno(), 200, 0) == b"x" * 100


def repeat_step(run_step: Callable[[str], None], directory: str, stop_event: Event) -> None:
    os.mkdir(directory)
    while not stop_event.is_set():
        run_step(directory)


def append_records(path: str, node: int, flags: int, stop_event: Event) -> None:
    expected = []
    with open(path, "r+b" if flags else "ab", 0) as file:
        for index in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
            expected.append(f"{node} {index:0{RECORD_SIZE - 3}}\n".encode())
            os.pwritev(file.fileno(), [expected[-1]], -1, flags)
    lines = read_file(path).splitlines(keepends=True)
    assert [line for line in lines if line.startswith(b"%d " % node)] == expected


def inject_faults(cluster: Cluster) -> None:
    for node in (0, 1):
        time.sleep(1)
        cluster.control_node(node, "crash")
        time.sleep(1)
        cluster.wait_until_healthy()
    time.sleep(1)
    cluster.control_node(2, "disconnect-disk")
    time.sleep(OUTAGE_DURATION_S)
    cluster.control_node(2, "reconnect-disk")
    cluster.wait_until_healthy()


def main() -> int:
    with Cluster(3, arguments=("-o", "hard")) as cluster:
        for flags in APPEND_FLAGS:
            write_file(cluster.get_path(0, f"log{flags}"), b"")
        stop_event = multiprocessing.Event()
        jobs: list[tuple[Callable[..., None], tuple[object, ...]]] = []
        for node in range(3):
            for flags in APPEND_FLAGS:
                jobs.append((append_records, (cluster.get_path(node, f"log{flags}"), node, flags)))
            for step in (change_names, change_data, change_attributes, use_scratch_file):
                jobs.append((repeat_step, (step, cluster.get_path(node, f"{step.__name__}{node}"))))
        processes = [
            multiprocessing.Process(target=target, args=(*arguments, stop_event), daemon=True)
            for target, arguments in jobs
        ]
        for process in processes:
            process.start()
        if "--control" not in sys.argv:
            inject_faults(cluster)
        time.sleep(1)
        stop_event.set()
        for process in processes:
            process.join(60)
        failure_count = sum(process.exitcode != 0 for process in processes)
    print(f"failed processes: expected=0 actual={failure_count}")
    return int(failure_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
