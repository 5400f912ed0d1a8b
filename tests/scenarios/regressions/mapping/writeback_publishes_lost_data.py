"""In a writeback directory, close or rename fails after a fencing has lost the file's data.

Node 1 loses its disk path while a job stores to a frame, is evicted, and rejoins. The job closes
the frame and publishes it by rename. Either one of its calls must fail, or the published frame must
be complete (DUR-7, DUR-5). The control omits the loss of the disk path.
"""

import errno
import mmap
import multiprocessing
import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import Cluster, exit_with_verdict, get_time, read_file
from shared_mapping import map_file

IS_CONTROL = "--control" in sys.argv
CHUNK = b"p" * mmap.PAGESIZE
TIMEOUT = 90


def publish_frame(directory: str, connection: Connection) -> None:
    descriptor = os.open(f"{directory}/frame.tmp", os.O_CREAT | os.O_RDWR)
    os.write(descriptor, b"o" * len(CHUNK))
    mapping = map_file(descriptor, len(CHUNK))
    assert mapping.raw != CHUNK, "the store would change nothing"  # Also loads the page.
    connection.send("opened")
    connection.recv()
    try:
        mapping.raw = CHUNK
        connection.recv()
        os.close(descriptor)
        os.rename(f"{directory}/frame.tmp", f"{directory}/frame")
        connection.send(None)
    except OSError as error:
        connection.send(errno.errorcode[error.errno])


def receive_message(connection: Connection) -> object:
    if not connection.poll(TIMEOUT):
        raise RuntimeError(f"no message from the job within TIMEOUT={TIMEOUT} s")
    return connection.recv()


def wait_for_eviction(cluster: Cluster) -> None:
    deadline = get_time() + TIMEOUT
    while not (status := cluster.get_status(0)) or len(status["members"]) == cluster.node_count:
        if get_time() > deadline:
            raise RuntimeError(f"node 1 is still a member after TIMEOUT={TIMEOUT} s")
        time.sleep(0.2)


def run_test() -> int:
    with Cluster(3) as cluster:
        directory = cluster.get_path(1, "renders")
        os.mkdir(directory)
        os.setxattr(directory, "user.rollfs.writeback", b"1")
        connection, job_connection = multiprocessing.Pipe()
        multiprocessing.Process(
            target=publish_frame, args=(directory, job_connection), daemon=True
        ).start()
        receive_message(connection)
        if not IS_CONTROL:
            cluster.control_node(1, "disconnect-disk")
        connection.send("write")
        if not IS_CONTROL:
            wait_for_eviction(cluster)
            cluster.control_node(1, "reconnect-disk")
            time.sleep(2)
            cluster.wait_until_healthy()
        connection.send("publish")
        if error_name := receive_message(connection):
            print(f"expected an error or a complete frame, actual {error_name}")
            return 0
        frame = read_file(cluster.get_path(0, "renders/frame"))
    print(
        f"write, close and rename succeeded: expected a frame of {len(CHUNK)} bytes, "
        f"actual {len(frame)} bytes"
    )
    return 0 if frame == CHUNK else 1


if __name__ == "__main__":
    exit_with_verdict(run_test)
