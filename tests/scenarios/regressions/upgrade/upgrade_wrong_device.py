"""After a live upgrade of a node that only bind mounts use, a process that lost its lock cannot
write.

A job holds a lock through a bind mount, as in a container. The original mountpoint is unmounted,
and the node is upgraded live. The new daemon takes the device number of the directory beneath the
mountpoint for its own. After an eviction, the job overwrites the data of the lock's next holder.
--control leaves out the upgrade.
"""

import errno
import fcntl
import multiprocessing
import os
import subprocess
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import BINARY, Cluster, exit_with_verdict, read_file, run_rollfs, write_file


def run_job(connection: Connection, directory: str) -> None:
    fcntl.flock(os.open(f"{directory}/lock", os.O_CREAT | os.O_RDWR), fcntl.LOCK_EX)
    connection.send("locked")
    connection.recv()
    try:
        write_file(f"{directory}/data", b"former holder")
        connection.send("success")
    except OSError as error:
        connection.send(errno.errorcode[error.errno])


def receive_result(connection: Connection) -> object:
    if not connection.poll(40):
        raise RuntimeError("the job did not answer within timeout=40 s")
    return connection.recv()


def run_scenario(cluster: Cluster, bind_path: str) -> int:
    write_file(cluster.get_path(1, "lock"), b"")
    connection, job_connection = multiprocessing.Pipe()
    job = multiprocessing.Process(target=run_job, args=(job_connection, bind_path), daemon=True)
    job.start()
    receive_result(connection)
    subprocess.run(["umount", cluster.get_path(0)], check=True, timeout=30)
    if "--control" not in sys.argv:
        result = run_rollfs("upgrade", "node", cluster.get_path(0), "--binary", BINARY, check=False)
        print(result.stdout + result.stderr, end="")
    cluster.control_node(0, "pause")
    with open(cluster.get_path(1, "lock")) as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        write_file(cluster.get_path(1, "data"), b"current holder")
        cluster.control_node(0, "resume")
        time.sleep(1)
        cluster.wait_until_healthy()
        connection.send(None)
        result = receive_result(connection), read_file(cluster.get_path(1, "data"))
    job.join(10)
    return result


def run_test() -> int:
    with Cluster(3) as cluster:
        bind_path = f"{cluster.directory}/container"
        os.mkdir(bind_path)
        subprocess.run(["mount", "--bind", cluster.get_path(0), bind_path], check=True)
        try:
            actual = run_scenario(cluster, bind_path)
        finally:
            subprocess.run(["umount", "--lazy", "--no-canonicalize", bind_path], timeout=30)
    expected = "EIO", b"current holder"
    print(f"(write of the former holder, data): expected {expected}, actual {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(run_test)
