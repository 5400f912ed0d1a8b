"""An open whose GETATTR waits for the commit returns only when durable, and creates its file once.

Each case blocks the commit of one exclusive create on node 0, and then applies a fault.
"""

import errno
import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path

from fault_cluster import Cluster, ControlledCluster, exit_with_verdict, get_time

THREAD_COUNT, CALL_TIMEOUT_S, ATTEMPT_COUNT = 8, 120, 20
CREATE_FLAGS = os.O_RDWR | os.O_CREAT | os.O_EXCL
executor = ThreadPoolExecutor(THREAD_COUNT)


def get_outcome(call: Callable[..., object], *arguments: object) -> str:
    try:
        call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    return "success"


def use_scratch_file(path: str) -> None:
    descriptor = os.open(path, CREATE_FLAGS)
    os.unlink(path)
    os.close(descriptor)


def create_file(path: str, thread_ids: list[int]) -> None:
    thread_ids.append(threading.get_native_id())
    get_outcome(os.close, os.open(path, CREATE_FLAGS))


def is_confirming(thread_ids: list[int]) -> bool:
    stack = "".join(Path(f"/proc/self/task/{value}/stack").read_text() for value in thread_ids)
    return "fuse_do_getattr" in stack and "may_open" in stack


def start_blocked_creation(cluster: Cluster, case: str, *fault: object) -> tuple[str, Future]:
    """Returns the name and the outcome of a create that waits in its GETATTR because of `fault`."""
    for attempt in range(ATTEMPT_COUNT):
        paths = [cluster.get_path(index % 2, f"shared/{index}") for index in range(200)]
        list(executor.map(use_scratch_file, paths))
        list(executor.map(use_scratch_file, paths[::2]))
        cluster.inject_fault(*fault)
        name, thread_ids = f"shared/{case}{attempt}", []
        creation = executor.submit(get_outcome, create_file, cluster.get_path(0, name), thread_ids)
        deadline = get_time() + 1
        while get_time() < deadline:
            if is_confirming(thread_ids):
                return name, creation
            time.sleep(0.01)
        assert not creation.done(), f"open returned {creation.result()} without a disk"
        cluster.inject_fault("heal")
        creation.result(CALL_TIMEOUT_S)
        cluster.wait_until_healthy()
    raise RuntimeError(f"no commit was deferred in {ATTEMPT_COUNT} attempts")


def check_outcomes(case: str, expected: object, actual: object) -> bool:
    print(f"{case}: expected={expected} actual={actual}")
    return actual == expected


def check_local_observers(cluster: Cluster) -> bool:
    name, creation = start_blocked_creation(cluster, "observed", "pause-disk", "--duration", "60s")
    path = cluster.get_path(0, name)
    calls = [creation, executor.submit(get_outcome, os.stat, path)]
    calls.append(executor.submit(get_outcome, Path(path).read_bytes))
    calls.append(executor.submit(lambda: Path(path) in Path(path).parent.iterdir()))
    wait(calls, timeout=0.3)
    calls.append(executor.submit(get_outcome, create_file, path, []))
    early_count = len(wait(calls, timeout=0.3).done)
    cluster.inject_fault("heal")
    actual = early_count, [call.result(CALL_TIMEOUT_S) for call in calls]
    return check_outcomes("observers", (0, ["success"] * 3 + [True, "EEXIST"]), actual)


def check_crash(cluster: Cluster) -> bool:
    name, creation = start_blocked_creation(cluster, "crashed", "node", 0, "disconnect-disk")
    cluster.control_node(0, "crash")
    cluster.inject_fault("heal")
    actual = creation.result(CALL_TIMEOUT_S), os.path.exists(cluster.get_path(1, name))
    return check_outcomes("crash", ("success", True), actual)


def check_rival(cluster: Cluster) -> bool:
    name, creation = start_blocked_creation(cluster, "contended", "node", 0, "disconnect-disk")
    rival_outcome = get_outcome(create_file, cluster.get_path(1, name), [])
    cluster.inject_fault("heal")
    actual = rival_outcome, creation.result(CALL_TIMEOUT_S)
    return check_outcomes("rival", ("success", "EEXIST"), actual)


def check_remote_removal(cluster: Cluster) -> bool:
    """The commit lands while its node is paused, and another node frees the file."""
    name, creation = start_blocked_creation(cluster, "removed", "pause-disk", "--duration", "2s")
    time.sleep(0.2)
    cluster.control_node(0, "pause")
    was_durable = get_outcome(os.unlink, cluster.get_path(1, name)) == "success"
    deadline = get_time() + CALL_TIMEOUT_S
    while (cluster.get_status(1) or {}).get("orphan_count") != 0:
        assert get_time() < deadline, f"{name} was not freed within {CALL_TIMEOUT_S} s"
        time.sleep(0.5)
    cluster.inject_fault("heal")
    actual = creation.result(CALL_TIMEOUT_S), os.path.exists(cluster.get_path(1, name))
    return check_outcomes(f"removal, {was_durable=}", ("success", not was_durable), actual)


def run_cases(*cases: Callable[[Cluster], bool]) -> bool:
    results = []
    with ControlledCluster(3, arguments=["-o", "hard"]) as cluster:
        os.mkdir(cluster.get_path(0, "shared"))
        for check_case in cases:
            results.append(check_case(cluster))
            cluster.wait_until_healthy()
    return all(results) and check_outcomes("fsck", 0, cluster.fsck_result.returncode)


def main() -> int:
    # A lost creation suspends the deferral on its node, so it is the last case of a cluster.
    results = [
        run_cases(check_local_observers, check_crash),
        run_cases(check_remote_removal, check_rival),
    ]
    return int(not all(results))


if __name__ == "__main__":
    exit_with_verdict(main)
