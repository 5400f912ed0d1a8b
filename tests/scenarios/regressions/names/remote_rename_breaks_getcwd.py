"""getcwd follows another node's rename, even if a local unlink in the parent is waiting.

The unlink waits for a third node that is isolated for a few seconds, and another process uses the
old name. --control omits the unlink.
"""

import errno
import multiprocessing
import os
import subprocess
import sys
import threading
import time
from multiprocessing.connection import Connection

from fault_cluster import Cluster, exit_with_verdict, write_file

IS_CONTROL = "--control" in sys.argv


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


def run_test() -> int:
    with Cluster(3) as cluster:
        os.makedirs(cluster.get_path(0, "shots/old"))
        write_file(cluster.get_path(0, "shots/file"), b"data")
        write_file(cluster.get_path(2, "shots/file"), b"data")
        connection, job_connection = multiprocessing.Pipe()
        job = multiprocessing.Process(
            target=report_directory,
            args=(cluster.get_path(1, "shots/old"), job_connection),
            daemon=True,
        )
        job.start()
        assert get_directory(connection) == "old", "the job has another working directory"
        os.mkdir(cluster.get_path(0, "shots/other"))  # Revokes the parent's locks from node 2.
        time.sleep(2)
        cluster.control_node(2, "isolate")
        timer = threading.Timer(9, cluster.inject_fault, ("heal",))
        timer.start()
        time.sleep(2)
        callers = (
            [] if IS_CONTROL else [subprocess.Popen(["unlink", cluster.get_path(1, "shots/file")])]
        )
        time.sleep(0.5)
        os.rename(cluster.get_path(0, "shots/old"), cluster.get_path(0, "shots/new"))
        results = [get_directory(connection)]
        callers.append(subprocess.Popen(["test", "-e", cluster.get_path(1, "shots/old")]))
        time.sleep(3)
        results.append(get_directory(connection))
        timer.join()
        for caller in callers:
            caller.wait(60)
        time.sleep(3)
        results.append(get_directory(connection))
        job.kill()
    print(
        f"getcwd after the rename, 3 s later and after the fault: expected {['new'] * 3}, "
        f"actual {results}"
    )
    return int(results != ["new"] * 3)


if __name__ == "__main__":
    exit_with_verdict(run_test)
