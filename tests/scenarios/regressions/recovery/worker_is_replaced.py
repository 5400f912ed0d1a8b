"""A node follows remote changes after its worker or its daemon has been killed or replaced.

Node 0 renames a directory, changes its owner and shrinks a file, all of which node 1 has open. Each
change needs a job of the worker. The first ones are pending when the worker is killed.
"""

import os
import signal
import threading
import time
from pathlib import Path

from fault_cluster import BINARY, Cluster, exit_with_verdict, get_time, run_rollfs, write_file
from releases import PREVIOUS_BINARY


def find_worker(cluster: Cluster) -> int:
    daemon = cluster.wait_until_healthy()[1]["pid"]
    (worker,) = Path(f"/proc/{daemon}/task/{daemon}/children").read_text().split()
    return int(worker)


def wait_for_exit(process_id: int) -> None:
    deadline = get_time() + 30
    while os.path.exists(f"/proc/{process_id}"):
        assert get_time() < deadline, f"the worker {process_id=} has not been reaped"
        time.sleep(0.05)


def check_changes(cluster: Cluster, directory: int, file: int, step: int) -> bool:
    os.rename(cluster.get_path(0, str(step - 1)), cluster.get_path(0, str(step)))
    os.chown(cluster.get_path(0, str(step)), step, -1)
    os.truncate(cluster.get_path(0, "file"), 100 - step)
    os.seteuid(step)
    try:
        os.fchmod(directory, 0o755)
    finally:
        os.seteuid(0)
    with open(os.devnull, "wb") as output:
        size = os.sendfile(output.fileno(), file, 0, 100)
    actual = (os.readlink(f"/proc/self/fd/{directory}"), size)
    expected = (cluster.get_path(1, str(step)), 100 - step)
    print(f"path and size: expected {expected}, actual {actual}")
    return actual == expected


def run_test() -> int:
    with Cluster(2) as cluster:
        os.mkdir(cluster.get_path(0, "0"))
        write_file(cluster.get_path(0, "file"), bytes(100))
        descriptors = [os.open(cluster.get_path(1, name), os.O_RDONLY) for name in ("0", "file")]

        worker = find_worker(cluster)
        os.kill(worker, signal.SIGSTOP)
        threading.Timer(0.2, os.kill, (worker, signal.SIGKILL)).start()
        results = [check_changes(cluster, *descriptors, 1)]
        wait_for_exit(worker)

        worker = find_worker(cluster)
        cluster.control_node(1, "crash")
        wait_for_exit(worker)
        worker = find_worker(cluster)
        results.append(check_changes(cluster, *descriptors, 2))

        run_rollfs("upgrade", "rollback", cluster.get_path(0), "--to", "1.3")
        for binary in (PREVIOUS_BINARY, BINARY):
            run_rollfs("upgrade", "node", cluster.get_path(1), "--binary", binary)
            wait_for_exit(worker)
        run_rollfs("upgrade", "finalize", cluster.get_path(0))
        results.append(check_changes(cluster, *descriptors, 3))
        for descriptor in descriptors:
            os.close(descriptor)
    return int(not all(results))


if __name__ == "__main__":
    exit_with_verdict(run_test)
