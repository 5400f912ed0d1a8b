"""A mount and getcwd follow another node's rename, even if a local call holds the parent for 5 s.

On node 1, a write to shots/log waits for its buffer, which is on a second volume with a paused
disk. An unlink of that file waits behind it with the lock of `shots`. Node 0 moves shots/old to
done/new. Node 1 then looks up the old name. --control omits the unlink.
"""

import errno
import multiprocessing
import os
import subprocess
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import Cluster, exit_with_verdict, write_file

WRITER_SOURCE = """
import mmap, os, sys
buffer = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, mmap.MAP_PRIVATE)
descriptor = os.open(sys.argv[2], os.O_WRONLY | os.O_APPEND)
print(flush=True)
input()
os.write(descriptor, buffer)
"""


def report_directory(path: str, connection: Connection) -> None:
    os.chdir(path)
    while connection.recv():
        try:
            connection.send(os.path.basename(os.getcwd()))
        except OSError as error:
            connection.send(errno.errorcode[error.errno])


def get_directory(connection: Connection) -> str:
    connection.send(True)
    assert connection.poll(60), "the job did not answer within 60 s"
    return connection.recv()


def main(
    removes_directory: bool = False, pause_s: int = 6, checks_first_getcwd: bool = True
) -> int:
    with Cluster(1, arguments=("-o", "hard")) as inputs, Cluster(2) as cluster:
        write_file(inputs.get_path(0, "source"), b"x" * 8192)
        inputs.control_node(0, "stop")  # Empties the cache.
        inputs.control_node(0, "start")
        os.makedirs(cluster.get_path(0, "shots/old/cache"))
        for name in ("done", "shots/empty"):
            os.mkdir(cluster.get_path(0, name))
        write_file(cluster.get_path(1, "shots/log"), b"data")
        subprocess.run(
            ["mount", "-t", "tmpfs", "cache", cluster.get_path(1, "shots/old/cache")], check=True
        )
        connection, job_connection = multiprocessing.Pipe()
        arguments = (cluster.get_path(1, "shots/old"), job_connection)
        job = multiprocessing.Process(target=report_directory, args=arguments, daemon=True)
        job.start()
        assert get_directory(connection) == "old", "the job has another working directory"
        paths = [inputs.get_path(0, "source"), cluster.get_path(1, "shots/log")]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        callers = [subprocess.Popen([sys.executable, "-c", WRITER_SOURCE, *paths], **pipes)]
        callers[0].stdout.readline()
        inputs.inject_fault("pause-disk", "--duration", f"{pause_s}s")
        callers[0].stdin.write(b"\n")
        time.sleep(0.3)
        if "--control" not in sys.argv:
            callers.append(subprocess.Popen(["unlink", paths[1]]))
            time.sleep(0.3)
            if removes_directory:
                callers.append(subprocess.Popen(["rmdir", cluster.get_path(1, "shots/empty")]))
        time.sleep(0.3)
        os.rename(cluster.get_path(0, "shots/old"), cluster.get_path(0, "done/new"))
        directories = [get_directory(connection)] if checks_first_getcwd else []
        time.sleep(0 if checks_first_getcwd else 1)
        callers.append(subprocess.Popen(["test", "-e", cluster.get_path(1, "shots/old")]))
        for caller in callers:
            caller.wait(60)
        time.sleep(2)
        directories.append(get_directory(connection))
        job.kill()
        job.join()
        mountpoint = cluster.get_path(1, "done/new/cache")
        actual = {"getcwd": directories, "is_mounted": os.path.ismount(mountpoint)}
        subprocess.run(["umount", mountpoint], stderr=subprocess.DEVNULL)
    expected = {"getcwd": ["new"] * len(directories), "is_mounted": True}
    print(f"after the rename and after the local calls: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
