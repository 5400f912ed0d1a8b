"""The eviction of idle inodes leaves the bind mounts on files attached.

A job in its own mount namespace binds a private file over a file of the volume, as container
runtimes do for /etc/hosts or a configuration file. An unprivileged process then calls stat() on
more files than the daemon keeps kernel inodes for. The job's mount disappears, and its next write
overwrites the shared file for all nodes. --control calls stat() as often, but on 100 files.
"""

import ctypes
import multiprocessing
import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import Cluster, exit_with_verdict, read_file, write_file

IS_CONTROL = "--control" in sys.argv
FILE_COUNT = int(os.environ.get("FILE_COUNT", 20000))
CACHE_SIZE = os.environ.get("CACHE_SIZE", "16M")
CLONE_NEWNS, MS_BIND, MS_REC, MS_SLAVE = 0x20000, 0x1000, 0x4000, 0x80000
libc = ctypes.CDLL(None, use_errno=True)


def check_call(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def run_job(connection: Connection, private_path: str, shared_path: str) -> None:
    check_call(libc.unshare(CLONE_NEWNS))
    check_call(libc.mount(None, b"/", None, MS_REC | MS_SLAVE, None))
    # Drop this namespace's copies of unrelated FUSE mounts, so that they can still be unmounted.
    for fields in [line.split() for line in open("/proc/self/mounts")]:
        if fields[2].startswith("fuse.") and not shared_path.startswith(fields[1] + "/"):
            libc.umount2(fields[1].encode(), 2)
    check_call(libc.mount(private_path.encode(), shared_path.encode(), None, MS_BIND, None))
    connection.send(read_file(shared_path))
    connection.recv()
    write_file(shared_path, b"job output")
    connection.send(shared_path in open("/proc/self/mountinfo").read())


def create_files(directory: str) -> None:
    os.mkdir(directory)
    for index in range(FILE_COUNT // 4):
        os.mknod(f"{directory}/{index}")


def stat_files(directory: str) -> None:
    os.setuid(4001)
    for index in range(FILE_COUNT // 4):
        os.stat(f"{directory}/{index % 25 if IS_CONTROL else index}")


def run_test() -> int:
    with Cluster(2, "16G", ("-o", f"cache_size={CACHE_SIZE}")) as cluster:
        os.chmod(cluster.directory, 0o755)
        private_path = f"{cluster.directory}/private.conf"
        write_file(private_path, b"private")
        write_file(cluster.get_path(1, "job.conf"), b"shared")
        with multiprocessing.Pool(4) as pool:
            pool.map(create_files, [cluster.get_path(1, f"assets{index}") for index in range(4)])
        connection, job_connection = multiprocessing.Pipe()
        job = multiprocessing.Process(
            target=run_job,
            daemon=True,
            args=(job_connection, private_path, cluster.get_path(0, "job.conf")),
        )
        job.start()
        if not connection.poll(20) or connection.recv() != b"private":
            raise RuntimeError("the job did not create its bind mount")
        with multiprocessing.Pool(4) as pool:
            pool.map(stat_files, [cluster.get_path(0, f"assets{index}") for index in range(4)])
        time.sleep(1)
        connection.send(None)
        if not connection.poll(40):
            raise RuntimeError("the job did not answer within timeout=40 s")
        actual = connection.recv(), read_file(cluster.get_path(1, "job.conf"))
        job.join()
    expected = True, b"shared"
    print(f"(is_mounted, shared file on node 1): expected {expected}, actual {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(run_test)
