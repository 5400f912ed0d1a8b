"""After a lost file lock, a new file with the lock file's inode number bars no process.

User 4001 holds flock() on a lock file of node 0. Node 0 is paused until it is evicted. Node 1 takes
the lock and removes the lock file, and later files reuse its inode number. After the rejoin, new
processes of user 4002, which never opened the lock file, write to each of those files.
--control keeps the lock file, so that its inode number is not reused.
"""

import errno
import fcntl
import mmap
import multiprocessing
import os
import signal
import sys
import time
from collections.abc import Callable
from multiprocessing.synchronize import Event

from fault_cluster import Cluster, exit_with_verdict, write_file

IS_CONTROL = "--control" in sys.argv
MAX_FILE_COUNT = 200 if IS_CONTROL else 20000


def hold_lock(path: str, is_locked: Event) -> None:
    os.setuid(4001)
    fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX)
    is_locked.set()
    time.sleep(240)


def write_with_descriptor(path: str) -> None:
    os.setuid(4002)
    try:
        os.write(os.open(path, os.O_WRONLY), b"new")
    except OSError as error:
        os._exit(error.errno)


def write_with_mapping(path: str) -> None:
    os.setuid(4002)
    mmap.mmap(os.open(path, os.O_RDWR), 3)[:3] = b"new"


def run_job(function: Callable[..., object], path: str) -> str:
    job = multiprocessing.Process(target=function, args=(path,), daemon=True)
    job.start()
    job.join(40)
    if job.exitcode is None:
        raise RuntimeError(f"{function.__name__} exceeded timeout=40 s")
    if job.exitcode < 0:
        return signal.Signals(-job.exitcode).name
    return errno.errorcode.get(job.exitcode, "success")


def run_test() -> int:
    os.umask(0)
    with Cluster(3) as cluster:
        os.chmod(cluster.directory, 0o755)
        lock_path = cluster.get_path(1, "job.lock")
        write_file(lock_path, b"")
        lock_inode_number = os.stat(lock_path).st_ino
        is_locked = multiprocessing.Event()
        holder = multiprocessing.Process(
            target=hold_lock, daemon=True, args=(cluster.get_path(0, "job.lock"), is_locked)
        )
        holder.start()
        if not is_locked.wait(20):
            raise RuntimeError("the holder did not get its lock")
        cluster.control_node(0, "pause")
        with open(lock_path) as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            if not IS_CONTROL:
                os.unlink(lock_path)
        time.sleep(3)
        cluster.control_node(0, "resume")
        time.sleep(1)
        cluster.wait_until_healthy()
        for index in range(MAX_FILE_COUNT):
            name = f"frame{index}"
            write_file(cluster.get_path(1, name), b"old")
            if os.stat(cluster.get_path(1, name)).st_ino == lock_inode_number:
                print(f"{name} reuses inode number {lock_inode_number}")
                break
        actual = [
            run_job(function, cluster.get_path(0, name))
            for function in (write_with_descriptor, write_with_mapping)
        ]
        holder.kill()
    expected = ["success", "success"]
    print(f"write and store of new, unrelated processes: expected {expected}, actual {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(run_test)
