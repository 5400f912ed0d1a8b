"""The bugs of protocol 1.1 end on the upgrade path, also for files that stay open throughout.

Both nodes start with release 1.2.1 at protocol 1.1, where the set-up requires two of those bugs.
The checks then run beside 1.2.1, on this binary alone, after a finalize and after a rollback. A
program with preallocated padding runs on each node through all steps.
"""

import contextlib
import errno
import fcntl
import mmap
import multiprocessing
import os
import resource
import subprocess
from multiprocessing.synchronize import Barrier

from fault_cluster import (
    BINARY,
    KIB,
    MIB,
    ControlledCluster,
    exit_with_verdict,
    read_file,
    run_rollfs,
    write_file,
)
from uncommitted_changes import get_error

RELEASE = os.environ["ROLLFS_1_2_1_BINARY"]
LOCK_OFFSET, LARGE_SIZE, RECORD = 1 << 62, 5 << 30, b"record\n"
APPEND_COUNT = 20
RETIRED_BUGS = {"high offset lock", "deadlock"}  # The wrong position needs a race.


def lock_both_bytes(path: str, first_offset: int, barrier: Barrier) -> None:
    with open(path, "r+b") as file:
        fcntl.lockf(file, fcntl.LOCK_EX, 1, first_offset)
        barrier.wait(30)
        assert get_error(fcntl.lockf, file, fcntl.LOCK_EX, 1, 1 - first_offset) in (
            0,
            errno.EDEADLK,
        )


class OpenFiles(contextlib.ExitStack):
    """Each check returns True for the right behavior."""

    def __init__(self, cluster: ControlledCluster) -> None:
        super().__init__()
        self.cluster = cluster
        for name in ("lock", "log", "followed", "mapped"):
            write_file(cluster.get_path(0, name), RECORD)
        self.large_files = [
            self.open_file(node, "large", os.O_RDWR | os.O_CREAT) for node in (0, 1)
        ]
        os.ftruncate(self.large_files[0], LARGE_SIZE)
        self.log = self.open_file(0, "log", os.O_RDWR | os.O_APPEND)
        self.followed = self.open_file(0, "followed", os.O_RDONLY)
        self.mapping = self.enter_context(mmap.mmap(self.open_file(1, "mapped", os.O_RDWR), 0))

    def open_file(self, node: int, name: str, flags: int) -> int:
        descriptor = os.open(self.cluster.get_path(node, name), flags)
        self.callback(os.close, descriptor)
        return descriptor

    def check_high_offset_lock(self) -> bool:
        os.fstat(self.large_files[0])
        os.pwrite(self.large_files[1], b"x", 0)
        errors = [
            get_error(fcntl.lockf, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, LOCK_OFFSET)
            for descriptor in self.large_files
        ]
        for descriptor in self.large_files:
            fcntl.lockf(descriptor, fcntl.LOCK_UN)
        return errors == [0, errno.EAGAIN]

    def check_append_position(self) -> bool:
        path, positions = self.cluster.get_path(1, "log"), []
        size = os.path.getsize(path)
        for _ in range(APPEND_COUNT):
            write_file(path, RECORD, "ab")
            os.write(self.log, RECORD)
            positions.append(os.lseek(self.log, 0, os.SEEK_CUR))
        return positions == [size + 2 * len(RECORD) * (index + 1) for index in range(APPEND_COUNT)]

    def check_copy_size(self) -> bool:
        path = self.cluster.get_path(1, "followed")
        os.pread(self.followed, MIB, 0)
        write_file(path, RECORD, "ab")
        with open(os.memfd_create("copy"), "wb") as copy:
            return os.sendfile(copy.fileno(), self.followed, 0, MIB) == os.path.getsize(path)

    def check_mapping(self) -> bool:
        self.mapping[0] += 1
        return read_file(self.cluster.get_path(0, "mapped"))[0] == self.mapping[0]

    def check_deadlock(self, timeout: float) -> bool:
        barrier = multiprocessing.Barrier(2)
        jobs = [
            multiprocessing.Process(
                target=lock_both_bytes, args=(self.cluster.get_path(node, "lock"), node, barrier)
            )
            for node in (0, 1)
        ]
        for job in jobs:
            job.start()
        for job in jobs:
            job.join(timeout)
        statuses = [job.exitcode for job in jobs]
        for job in jobs:
            job.kill()
            job.join()
        return statuses == [0, 0]

    def find_bugs(self, deadlock_timeout: float = 30) -> set[str]:
        results = {
            "high offset lock": self.check_high_offset_lock(),
            "append position": self.check_append_position(),
            "copy size": self.check_copy_size(),
            "mapping": self.check_mapping(),
            "deadlock": self.check_deadlock(deadlock_timeout),
        }
        return {name for name, is_right in results.items() if not is_right}


def start_programs(cluster: ControlledCluster) -> list[subprocess.Popen[bytes]]:
    program = read_file("/bin/bash")
    with open(cluster.get_path(0, "program"), "wb", buffering=0) as file:
        os.posix_fallocate(file.fileno(), 0, len(program) + 8 * KIB)
        file.write(program)
        os.fchmod(file.fileno(), 0o755)
    jobs = [
        subprocess.Popen(
            [cluster.get_path(node, "program"), "-c", "echo started; read line; help"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        for node in (0, 1)
    ]
    for job in jobs:
        assert job.stdout and job.stdout.readline() == b"started\n", "the program has not started"
    return jobs


def main() -> int:
    with ControlledCluster(2, arguments=["--binary", RELEASE]) as cluster:
        roots = [cluster.get_path(node) for node in (0, 1)]
        subprocess.run([RELEASE, "upgrade", "rollback", roots[0]], check=True)
        with OpenFiles(cluster) as files:
            if not (retired_bugs := files.find_bugs(deadlock_timeout=1)) >= RETIRED_BUGS:
                print(f"bugs under protocol 1.1: expected {RETIRED_BUGS}, actual {retired_bugs}")
                return 2
            subprocess.run([RELEASE, "upgrade", "finalize", roots[0]], check=True)
            resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 40, resource.RLIM_INFINITY))
            jobs, bugs = start_programs(cluster), []
            for command in (
                ("node", roots[0], "--binary", BINARY),
                ("node", roots[1], "--binary", BINARY),
                ("finalize", roots[0]),
                ("rollback", roots[0]),
            ):
                run_rollfs("upgrade", *command)
                bugs.append(files.find_bugs())
            for job in jobs:
                job.communicate(b"resume\n", timeout=60)
    statuses = [job.returncode for job in jobs]
    print(f"expected no bug after each step and the statuses [0, 0], actual {bugs} and {statuses}")
    return int(any(bugs) or any(statuses))


if __name__ == "__main__":
    exit_with_verdict(main)
