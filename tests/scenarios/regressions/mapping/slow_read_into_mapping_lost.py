"""A read from another filesystem into a shared mapping keeps its data, or msync or fsync fails.

The source is a second volume whose disk pauses for 70 s. Meanwhile another node calls stat on the
target once. The target's volume has no fault. With --crash, the pause takes 15 s and the target's
daemon crashes instead. With --write-back, it takes 25 s and that node writes back 128 MiB of
another mapping. --control pauses for 15 s without either.
"""

import mmap
import multiprocessing
import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import KIB, MIB, Cluster, exit_with_verdict, read_file, write_file

DATA = b"x" * 16 * KIB
PAUSE_DURATION = 15 if "--crash" in sys.argv or "--control" in sys.argv else 70
if "--write-back" in sys.argv:
    PAUSE_DURATION = 25


def copy_file(source_path: str, target_path: str, connection: Connection) -> None:
    source, target = os.open(source_path, os.O_RDONLY), os.open(target_path, os.O_RDWR)
    mapping = mmap.mmap(target, len(DATA))
    connection.send("mapped")
    connection.recv()
    try:
        assert os.preadv(source, [mapping], 0) == len(DATA), "the read was short"
        mapping.flush()
        os.fsync(target)
        mapping.close()
        os.close(target)
    except OSError as error:
        connection.send(str(error))
    else:
        connection.send("success")


def write_back_other_file(cluster: Cluster) -> None:
    write_file(cluster.get_path(0, "other"), bytes(128 * MIB))
    with open(cluster.get_path(0, "other"), "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:] = b"y" * len(mapping)
        mapping.flush()
        os.stat(cluster.get_path(1, "other"))


def main() -> int:
    with Cluster(1, arguments=["-o", "hard"]) as inputs, Cluster(2) as outputs:
        write_file(inputs.get_path(0, "source"), DATA)
        inputs.control_node(0, "stop")  # Empties the cache.
        inputs.control_node(0, "start")
        write_file(outputs.get_path(0, "target"), bytes(len(DATA)))
        connection, job_connection = multiprocessing.Pipe()
        arguments = (inputs.get_path(0, "source"), outputs.get_path(0, "target"), job_connection)
        job = multiprocessing.Process(target=copy_file, args=arguments, daemon=True)
        job.start()
        assert connection.poll(60) and connection.recv(), "the job failed before its read"
        inputs.inject_fault("pause-disk", "--duration", f"{PAUSE_DURATION}s")
        connection.send("read")
        time.sleep(1)
        if "--crash" in sys.argv:
            outputs.control_node(0, "crash")
        else:
            os.stat(outputs.get_path(1, "target"))
        if "--write-back" in sys.argv:
            time.sleep(7)
            write_back_other_file(outputs)
        result = connection.recv() if connection.poll(PAUSE_DURATION + 30) else "no result"
        job.join(10)
        if result != "success":
            print(f"{result=} exit status={job.exitcode}")
            return 2 if job.exitcode in (None, 1) else 0
        lost_size = read_file(outputs.get_path(1, "target")).count(0)
    print(f"bytes lost after read, msync, fsync and close succeeded: expected=0 actual={lost_size}")
    return int(lost_size > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
