#!/usr/bin/env python3
"""Measure the pause of `rollfs upgrade node`, as applications see it.

Upgrades the first mount repeatedly. On every mount, a probe creates, writes, unlinks and closes a
file in one shared directory. For each upgrade, the report has the longest probe cycle on the
upgraded mount and on the others, and the same for a period without an upgrade. Run a load, such as
`rollfs bench farm`, at the same time.
"""

import argparse
import json
import multiprocessing
import os
import subprocess
import time

PROBE_INTERVAL_SECONDS = 0.005
WINDOW_SECONDS = 1.0
FILES_PER_DIRECTORY = 1000


def run_probe(directory, stop_event, results):
    """Put the (start, end) times of each cycle into `results` once `stop_event` is set."""
    cycles = []
    while not stop_event.wait(PROBE_INTERVAL_SECONDS):
        path = f"{directory}/{os.getpid()}-{len(cycles)}"
        start_time = time.monotonic()
        descriptor = os.open(path, os.O_CREAT | os.O_EXCL | os.O_RDWR)
        os.unlink(path)
        os.write(descriptor, b"probe")
        os.close(descriptor)
        cycles.append((start_time, time.monotonic()))
    results.put((directory, cycles))


def reference_inodes(directory, inode_count):
    """Create files, which the kernel references for as long as it caches their names."""
    for index in range(inode_count):
        parent = f"{directory}/{index // FILES_PER_DIRECTORY}"
        if index % FILES_PER_DIRECTORY == 0:
            os.makedirs(parent, exist_ok=True)
        os.close(os.open(f"{parent}/frame-{index:08}.exr", os.O_CREAT | os.O_RDONLY))


def get_longest_cycle_ms(cycles, window):
    """Return the duration of the longest of `cycles` that overlaps `window`."""
    durations = (end - start for start, end in cycles if end >= window[0] and start <= window[1])
    return round(1000 * max(durations), 1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True, help="the rollfs executable")
    parser.add_argument("--mounts", required=True, help="A,B,...; at least two")
    parser.add_argument("--inodes", type=int, default=100_000, help="referenced on the first mount")
    parser.add_argument("--upgrades", type=int, default=10)
    arguments = parser.parse_args()
    mounts = arguments.mounts.split(",")

    reference_inodes(f"{mounts[0]}/upgrade-references", arguments.inodes)
    directories = [f"{mount}/upgrade-probes" for mount in mounts]
    os.makedirs(directories[0], exist_ok=True)
    stop_event = multiprocessing.Event()
    results = multiprocessing.Queue()
    for directory in directories:
        probe_arguments = (directory, stop_event, results)
        multiprocessing.Process(target=run_probe, args=probe_arguments, daemon=True).start()

    command = [arguments.binary, "upgrade", "node", mounts[0], "--binary", arguments.binary]
    upgrades = []
    for _ in range(arguments.upgrades):
        time.sleep(2 * WINDOW_SECONDS)
        start_time = time.monotonic()
        outcome = json.loads(subprocess.check_output([*command, "--json"]))
        upgrades.append((start_time, time.monotonic(), outcome))
        time.sleep(WINDOW_SECONDS)
    stop_event.set()
    cycles = dict(results.get(timeout=60) for _ in directories)
    own_cycles = cycles.pop(directories[0])
    other_cycles = [cycle for probe_cycles in cycles.values() for cycle in probe_cycles]

    for start_time, end_time, outcome in upgrades:
        upgrade_window = (start_time, end_time + WINDOW_SECONDS)
        baseline_window = (start_time - WINDOW_SECONDS, start_time)
        row = {
            "attempt_count": outcome["attempt_count"],
            "reported_pause_ms": round(outcome["pause_us"] / 1000, 1),
            "own_ms": get_longest_cycle_ms(own_cycles, upgrade_window),
            "others_ms": get_longest_cycle_ms(other_cycles, upgrade_window),
            "baseline_own_ms": get_longest_cycle_ms(own_cycles, baseline_window),
            "baseline_others_ms": get_longest_cycle_ms(other_cycles, baseline_window),
        }
        print(json.dumps(row))


if __name__ == "__main__":
    main()
