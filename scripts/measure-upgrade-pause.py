#!/usr/bin/env python3
"""Measure the pause of `rollfs upgrade node`, as applications see it.

On every mount, a probe creates, writes, unlinks and closes a file in one shared directory. For each
upgrade, one line of JSON has the longest probe cycle on the upgraded mount and on the others. Lines
with `is_control` have the same for windows of equal length without an upgrade. Run a load, such as
`rollfs bench farm`, at the same time.
"""

import argparse
import json
import multiprocessing
import os
import subprocess
import time
from multiprocessing.queues import Queue
from multiprocessing.synchronize import Event
from typing import Any

Interval = tuple[float, float]
Row = dict[str, Any]

# Cycles are slow while the directory of the probes becomes shared and splits.
SLOW_CYCLE_SECONDS = 0.25
MAX_WARM_UP_SECONDS = 60
RECOVERY_SECONDS = 0.3  # A window ends this long after the command, to cover the cold caches.
CONTROL_SECONDS = 10
FILES_PER_DIRECTORY = 1000


def run_probe(
    directory: str,
    interval: float,
    stop_event: Event,
    slow_event: Event,
    results: "Queue[tuple[str, list[Interval]]]",
) -> None:
    """Put the interval of each cycle into `results` once `stop_event` is set."""
    cycles: list[Interval] = []
    while not stop_event.is_set():
        time.sleep(interval)
        path = f"{directory}/{os.getpid()}-{len(cycles)}"
        start_time = time.time()
        descriptor = os.open(path, os.O_CREAT | os.O_EXCL | os.O_RDWR)
        os.unlink(path)
        os.write(descriptor, b"probe")
        os.close(descriptor)
        cycles.append((start_time, time.time()))
        if time.time() - start_time > SLOW_CYCLE_SECONDS:
            slow_event.set()
    results.put((directory, cycles))


def reference_inodes(directory: str, inode_count: int) -> None:
    """Create files, which the kernel references for as long as it caches their names."""
    for index in range(inode_count):
        parent = f"{directory}/{index // FILES_PER_DIRECTORY}"
        if index % FILES_PER_DIRECTORY == 0:
            os.makedirs(parent, exist_ok=True)
        os.close(os.open(f"{parent}/frame-{index:08}.exr", os.O_CREAT | os.O_RDONLY))


def upgrade_mount(binary: str, mounts: list[str], index: int) -> Row:
    """Return the window of one upgrade, which covers its preparation, pause and recovery."""
    start_time = time.time()
    command = [binary, "upgrade", "node", mounts[index], "--binary", binary, "--json"]
    outcome = json.loads(subprocess.check_output(command))
    time.sleep(RECOVERY_SECONDS)
    return {
        "is_control": False,
        "mount_index": index,
        "start_unix_time": start_time,
        "end_unix_time": time.time(),
        "attempt_count": outcome["attempt_count"],
        "reported_pause_ms": round(outcome["pause_us"] / 1000, 1),
    }


def wait_for_control_windows(upgrades: list[Row]) -> list[Row]:
    """Repeat the windows of the last `upgrades` without the command, for CONTROL_SECONDS."""
    rows: list[Row] = []
    deadline = time.time() + CONTROL_SECONDS
    for upgrade in reversed(upgrades):
        start_time = time.time()
        if start_time >= deadline:
            break
        time.sleep(upgrade["end_unix_time"] - upgrade["start_unix_time"])
        rows.append(
            {
                "is_control": True,
                "mount_index": upgrade["mount_index"],
                "start_unix_time": start_time,
                "end_unix_time": time.time(),
            }
        )
    return rows


def get_longest_cycle_ms(cycles: list[Interval], window: Interval) -> float:
    """Return the duration of the longest of `cycles` that overlaps `window`."""
    durations = (end - start for start, end in cycles if end >= window[0] and start <= window[1])
    return round(1000 * max(durations, default=0), 1)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True, help="the rollfs executable to upgrade to")
    parser.add_argument("--mounts", required=True, help="A,B,...; at least two")
    parser.add_argument("--inodes", type=int, default=100_000, help="created before an upgrade")
    parser.add_argument("--upgrades", type=int, default=10, help="of the first mount")
    parser.add_argument("--all", action="store_true", help="upgrade each mount once instead")
    parser.add_argument("--probe-interval", type=float, default=0.005, help="in seconds")
    parser.add_argument("--warm-up", type=float, default=5, help="seconds without a slow cycle")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    mounts = arguments.mounts.split(",")
    directories = [f"{mount}/upgrade-probes" for mount in mounts]
    os.makedirs(directories[0], exist_ok=True)
    stop_event = multiprocessing.Event()
    slow_event = multiprocessing.Event()
    results: Queue[tuple[str, list[Interval]]] = multiprocessing.Queue()
    for directory in directories:
        probe_arguments = (directory, arguments.probe_interval, stop_event, slow_event, results)
        multiprocessing.Process(target=run_probe, args=probe_arguments, daemon=True).start()

    deadline = time.time() + MAX_WARM_UP_SECONDS
    while slow_event.wait(arguments.warm_up) and time.time() < deadline:
        slow_event.clear()
    rows = []
    for index in range(len(mounts)) if arguments.all else [0] * arguments.upgrades:
        reference_inodes(f"{mounts[index]}/upgrade-references/{time.time_ns()}", arguments.inodes)
        rows.append(upgrade_mount(arguments.binary, mounts, index))
    rows += wait_for_control_windows(rows)
    stop_event.set()
    cycles = dict(results.get(timeout=60) for _ in directories)

    for row in rows:
        window = (row["start_unix_time"], row["end_unix_time"])
        longest = [get_longest_cycle_ms(cycles[directory], window) for directory in directories]
        row["own_ms"] = longest.pop(row["mount_index"])
        row["others_ms"] = max(longest)
        print(json.dumps(row))


if __name__ == "__main__":
    main()
