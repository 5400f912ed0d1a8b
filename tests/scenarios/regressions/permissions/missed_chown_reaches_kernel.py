"""The new owner of a directory can use it on a node to which the chown was not sent.

In one case the changing node fails before the call returns. In the other, the node is absent, and a
live upgrade interrupts the refresh after its rejoin.
"""

import contextlib
import functools
import os
import signal
import threading
import time
from collections.abc import Callable
from pathlib import Path

from fault_cluster import BINARY, ControlledCluster, exit_with_verdict, get_time, run_rollfs

NEW_OWNER = 1001
TIMEOUT = 30


def wait_until(condition: Callable[[], object]) -> bool:
    deadline = get_time() + TIMEOUT
    while not condition():
        if get_time() > deadline:
            return False
        time.sleep(0.05)
    return True


def can_change_mode(directory: int) -> bool:
    os.seteuid(NEW_OWNER)
    try:
        os.chmod(f"/proc/self/fd/{directory}", 0o770)  # Fetches no attributes.
    except PermissionError:
        return False
    finally:
        os.seteuid(0)
    return True


def try_chown(directory: int) -> None:
    with contextlib.suppress(OSError):
        os.chown(directory, NEW_OWNER, -1)


def list_workers(supervisor_id: int) -> list[int]:
    def list_children(parent_id: int) -> list[int]:
        paths = Path(f"/proc/{parent_id}/task").glob("*/children")
        return [int(child) for path in paths for child in path.read_text().split()]

    try:
        return [
            child
            for daemon in list_children(supervisor_id)
            for child in list_children(daemon)
            if Path(f"/proc/{child}/comm").read_text() == "rollfs-worker\n"
        ]
    except OSError:  # A process has exited.
        return []


def fail_during_chown(cluster: ControlledCluster) -> None:
    directory = os.open(cluster.get_path(2, "job"), os.O_RDONLY)
    # These cache the locks of the space and the directory, so the chown commits without a message.
    os.mknod(cluster.get_path(2, "file"))
    os.chmod(directory, 0o755)
    cluster.control_node(2, "isolate")
    thread = threading.Thread(target=try_chown, args=(directory,))
    thread.start()
    if not wait_until(lambda: os.stat(directory).st_uid == NEW_OWNER):
        raise RuntimeError("the isolated node has not committed the chown")
    cluster.control_node(2, "kill")
    thread.join()
    os.close(directory)


def upgrade_during_refresh(cluster: ControlledCluster) -> None:
    def get_status_field(name: str) -> object:
        return (cluster.get_status(1) or {}).get(name)

    daemon_id = int(str(get_status_field("pid")))
    supervisor_id = int(Path(f"/proc/{daemon_id}/stat").read_text().rsplit(")")[-1].split()[1])
    old_workers = list_workers(supervisor_id)
    os.kill(daemon_id, signal.SIGKILL)
    wait_until(lambda: list_workers(supervisor_id) not in ([], old_workers))
    os.kill(list_workers(supervisor_id)[0], signal.SIGSTOP)  # It ends with its daemon.
    os.chown(cluster.get_path(0, "job"), NEW_OWNER, -1)
    wait_until(lambda: get_status_field("state") == "serving")
    run_rollfs("upgrade", "node", cluster.get_path(1), "--binary", BINARY)


def main() -> int:
    failed_cases = []
    for case in (fail_during_chown, upgrade_during_refresh):
        with ControlledCluster(3) as cluster:
            os.mkdir(cluster.get_path(0, "job"))
            directory = os.open(cluster.get_path(1, "job"), os.O_PATH)
            case(cluster)
            if not wait_until(functools.partial(can_change_mode, directory)):
                failed_cases.append(case.__name__)
            os.close(directory)
    print(f"cases with EPERM for {TIMEOUT} s: expected [], actual {failed_cases}")
    return int(bool(failed_cases))


if __name__ == "__main__":
    exit_with_verdict(main)
