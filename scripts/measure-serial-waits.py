#!/usr/bin/env python3
"""Count the serial waits of a scratch file that a second node opens.

Runs one temporary local cluster with a slow network and one with a slow disk, and divides the
median time of such a file by the added latency. All nodes use one directory and are otherwise idle.
"""

import argparse
import os
import random
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

LATENCY_MS = 20
FILE_SIZE = 16 * 1024
WARM_UP_FILES_PER_NODE = 4


def run_scratch_file(creator: Path, reader: Path | None) -> None:
    """Make the calls of a scratch file of `bench farm` in the directories of two nodes."""
    name = f"{random.getrandbits(64):016x}.tmp"
    data = random.randbytes(FILE_SIZE)
    descriptors = [os.open(creator / name, os.O_CREAT | os.O_EXCL | os.O_RDWR)]
    if reader is not None:
        descriptors.append(os.open(reader / name, os.O_RDONLY))
    os.unlink(creator / name)
    os.pwrite(descriptors[0], data, 0)
    for descriptor in descriptors:
        if os.pread(descriptor, FILE_SIZE + 1, 0) != data:
            raise RuntimeError(f"{creator / name} has wrong data")
        os.close(descriptor)


def measure_times(directories: list[Path], file_count: int) -> list[float]:
    """Return the time of each of `file_count` files in ms."""
    directories[0].mkdir()
    for directory in directories * WARM_UP_FILES_PER_NODE:
        run_scratch_file(directory, None)
    times: list[float] = []
    for _ in range(file_count):
        creator, reader = random.sample(directories, 2)
        start_time = time.perf_counter()
        run_scratch_file(creator, reader)
        times.append(1000 * (time.perf_counter() - start_time))
    return times


def count_waits(arguments: argparse.Namespace, slow_option: str, fast_option: str) -> float:
    """Return the median number of waits for the latency that `slow_option` adds."""
    cluster = Path(tempfile.mkdtemp(prefix="rollfs-run-", dir=os.environ.get("TMPDIR", "/dev/shm")))
    command = [arguments.rollfs, "cluster"]
    options = [f"--nodes={arguments.nodes}", f"{slow_option}={LATENCY_MS}ms", f"{fast_option}=0us"]
    try:
        subprocess.run([*command, "up", cluster, *options], check=True, stdout=subprocess.DEVNULL)
        directories = [cluster / "mnt" / str(index) / "scratch" for index in range(arguments.nodes)]
        return statistics.median(measure_times(directories, arguments.files)) / LATENCY_MS
    finally:
        if (cluster / "run" / "cluster.json").exists():
            subprocess.run([*command, "down", cluster], check=True, stdout=subprocess.DEVNULL)
        subprocess.run(["rm", "-rf", "--one-file-system", cluster], check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rollfs", help="the executable")
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--files", type=int, default=100)
    arguments = parser.parse_args()
    if arguments.nodes < 2 or arguments.files < 1:
        parser.error("--nodes must be at least 2, and --files at least 1")

    round_trip_count = count_waits(arguments, "--network-rtt", "--disk-latency")
    command_count = count_waits(arguments, "--disk-latency", "--network-rtt")
    print(f"{round_trip_count:.1f} round trips + {command_count:.1f} disk commands")


if __name__ == "__main__":
    main()
