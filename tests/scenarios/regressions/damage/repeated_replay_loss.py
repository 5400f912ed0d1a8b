"""A live upgrade repeats a finished replay, which closes the log of the slot's next member.

Two daemons crash, so one log is replayed by a node other than the coordinator. That node is
upgraded after its report, and before the view that ends the recovery. Its successor replays the
slot again, although a new member has it by then, and marks that member's log as closed. The member
fsyncs a file and is killed, and the file is lost. The disk latency and two short pauses only widen
the race. The control has the same crashes and pauses, and omits the upgrade.
"""

import contextlib
import errno
import os
import select
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from typing import Any

from fault_cluster import (
    BINARY,
    Cluster,
    exit_with_verdict,
    get_time,
    read_file,
    write_file,
)

NODE_COUNT, MAX_ATTEMPT_COUNT = 8, 3  # A volume of 1 GiB has 8 slots, so the slots are reused.
REPLAYER_PAUSE = 3.8  # Below the silence timeout of 5 s.


def wait_until(get_value: Callable[[], Any], timeout: float = 30) -> object:
    deadline = get_time() + timeout
    while not (value := get_value()):
        if get_time() > deadline:
            raise RuntimeError(f"condition not met within timeout={timeout} s")
        time.sleep(0.005)
    return value


def find_delegated_recovery(cluster: Cluster, coordinator: int) -> dict[str, Any] | None:
    status = cluster.get_status(coordinator) or {"recoveries": []}
    return next(
        (
            recovery
            for recovery in status["recoveries"]
            if recovery["replayer_node_id"] not in (None, status["node_id"])
        ),
        None,
    )


def run_scenario(cluster: Cluster) -> tuple:
    statuses = cluster.wait_until_healthy()
    nodes_by_slot = {status["node_id"]: node for node, status in enumerate(statuses)}
    groups = [os.getpgid(status["pid"]) for status in statuses]
    coordinator = next(node for node in range(NODE_COUNT) if statuses[node]["is_coordinator"])
    victims = [node for node in range(NODE_COUNT) if node != coordinator][:2]
    for node in victims:
        write_file(cluster.get_path(node, f"pool-{node}"), b"gives the slot free blocks")
    time.sleep(2)
    for node in victims:
        os.kill(statuses[node]["pid"], signal.SIGKILL)

    recovery = wait_until(lambda: find_delegated_recovery(cluster, coordinator), 15)
    os.killpg(groups[coordinator], signal.SIGSTOP)
    cluster.inject_fault("pause-disk", "--node", coordinator, "--duration", "12s")
    os.killpg(groups[coordinator], signal.SIGCONT)
    slot, replayer = recovery["node_id"], nodes_by_slot[recovery["replayer_node_id"]]

    def count_replays() -> int:
        log = read_file(f"{cluster.directory}/logs/node-{replayer}.log")
        return log.count(f"replayed the log of slot {slot}:".encode())

    wait_until(count_replays)
    if "--control" not in sys.argv:
        daemon = os.pidfd_open(statuses[replayer]["pid"])
        subprocess.Popen(
            [BINARY, "upgrade", "node", cluster.get_path(replayer), "--binary", BINARY],
            stdout=subprocess.DEVNULL,
        )
        select.select([daemon], [], [], 6)
    os.killpg(groups[replayer], signal.SIGSTOP)
    resume_time = get_time() + REPLAYER_PAUSE
    cluster.inject_fault("pause-disk", "--node", coordinator, "--duration", "1ms")
    time.sleep(max(resume_time - get_time(), 0))
    os.killpg(groups[replayer], signal.SIGCONT)

    statuses = cluster.wait_until_healthy(40)
    writer = next(node for node in range(NODE_COUNT) if statuses[node]["node_id"] == slot)
    time.sleep(3)
    descriptor = os.open(cluster.get_path(writer, "frame"), os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"fsynced")
    os.fsync(descriptor)
    os.killpg(groups[writer], signal.SIGKILL)
    with contextlib.suppress(OSError):
        os.close(descriptor)
    try:
        return read_file(cluster.get_path(coordinator, "frame")), count_replays()
    except OSError as error:
        return errno.errorcode[error.errno], count_replays()


def main() -> int:
    result = None
    for _ in range(MAX_ATTEMPT_COUNT):
        try:
            with Cluster(NODE_COUNT, arguments=("--disk-latency", "50ms")) as cluster:
                result = run_scenario(cluster)
        except Exception as error:
            print(f"set-up failed: {error!r}")
        if result and result[0] != b"fsynced":
            break
    if not result:
        return 2
    print(
        f"file after the writer's death: expected b'fsynced', actual {result[0]!r} "
        f"(replay_count={result[1]})"
    )
    return int(result[0] != b"fsynced")


if __name__ == "__main__":
    exit_with_verdict(main)
