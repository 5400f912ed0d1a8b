"""The pages of a crashed daemon are invalidated while the reader of its log stalls.

--control leaves room in the pipe.
"""

import fcntl
import json
import mmap
import multiprocessing
import os
import signal
import subprocess
import sys
from multiprocessing.connection import Connection

from disk_image import get_disk_url
from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs, write_file


def read_mapping(path: str, connection: Connection) -> None:
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        connection.send(mapping[:3])
        connection.recv()
        connection.send(mapping[:3])


def main() -> int:
    with Cluster(1, "512M") as cluster:
        write_file(cluster.get_path(0, "file"), b"old")
        mountpoint = cluster.get_path(1)
        os.mkdir(mountpoint)
        log_reader, log_writer = os.pipe()
        capacity = fcntl.fcntl(log_writer, fcntl.F_GETPIPE_SZ)
        command = [BINARY, "mount", get_disk_url(cluster), mountpoint, "--foreground"]
        mount = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log_writer)
        try:
            assert mount.stdout and b"mounted" in mount.stdout.readline()
            daemon_id = json.loads(run_rollfs("status", mountpoint, "--json").stdout)["pid"]
            connection, child_connection = multiprocessing.Pipe()
            reader = multiprocessing.get_context("fork").Process(
                target=read_mapping, args=(f"{mountpoint}/file", child_connection), daemon=True
            )
            reader.start()
            assert connection.recv() == b"old"
            os.read(log_reader, capacity)
            if "--control" not in sys.argv:
                os.write(log_writer, bytes(capacity))
            os.kill(daemon_id, signal.SIGKILL)
            write_file(cluster.get_path(0, "file"), b"new", "r+b")
            connection.send(None)
            actual = connection.recv() if connection.poll(15) else "a waiting page fault"
        finally:
            fcntl.fcntl(log_writer, fcntl.F_SETPIPE_SZ, 4 * capacity)
            mount.terminate()
            mount.wait(100)
    print(f"expected b'new' or a waiting page fault, actual {actual}")
    return int(actual == b"old")


if __name__ == "__main__":
    exit_with_verdict(main)
