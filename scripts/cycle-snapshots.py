#!/usr/bin/env python3
"""Creates, verifies and destroys snapshots on random nodes, any of which may fail.

Usage: cycle-snapshots.py ROLLFS_EXECUTABLE MOUNTPOINT,... DURATION_S
Prints a JSON report. docs/development/bench.md lists the checks.
"""

import hashlib
import itertools
import json
import os
import random
import stat
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")

SEQUENCE_DIRECTORY = "snapshot-sequence"
SEQUENCE_FILE_COUNT = 8
LINE_SIZE = 10
INTERVAL_S = 5
KEPT_SNAPSHOT_COUNT = 4
RETRY_TIMEOUT_S = 300
# What a digest covers of each top-level directory, and of each file.
MAX_ENTRY_COUNT = 300
MAX_READ_SIZE = 256 * 1024


def list_tree(directory: Path) -> Iterator[Path]:
    """Yields the paths breadth first. Unlike os.walk(), raises each error."""
    directories = [directory]
    while directories:
        for path in sorted(directories.pop(0).iterdir()):
            yield path
            if stat.S_ISDIR(path.lstat().st_mode):
                directories.append(path)


def compute_digest(name: str, mountpoint: Path) -> str:
    root = mountpoint / ".snapshots" / name
    digest = hashlib.sha256()
    for directory in sorted(root.iterdir()):
        for path in itertools.islice(list_tree(directory), MAX_ENTRY_COUNT):
            status = path.lstat()
            fields = (path.relative_to(root), status.st_mode, status.st_size, status.st_mtime_ns)
            digest.update(repr(fields).encode())
            # The history's files that have lost deferred writes give EIO, also in a snapshot.
            if stat.S_ISREG(status.st_mode) and "deferral" not in path.parts:
                with path.open("rb") as file:
                    digest.update(file.read(MAX_READ_SIZE))
    return digest.hexdigest()


def write_number(number: int, mountpoint: Path) -> None:
    """Is idempotent, so a failed write may still take effect."""
    line_index, file_index = divmod(number, SEQUENCE_FILE_COUNT)
    with (mountpoint / SEQUENCE_DIRECTORY / str(file_index)).open("r+b") as file:
        os.pwrite(file.fileno(), b"%9d\n" % number, line_index * LINE_SIZE)


def read_numbers(name: str, mountpoint: Path) -> list[int]:
    directory = mountpoint / ".snapshots" / name / SEQUENCE_DIRECTORY
    return sorted(int(line) for path in directory.iterdir() for line in path.read_bytes().split())


class SnapshotCycle:
    def __init__(self, rollfs: str, mountpoints: list[Path]) -> None:
        self.rollfs = rollfs
        self.mountpoints = mountpoints
        self.written_count = 0
        self.digests: dict[str, str] = {}
        self.creations: list[dict[str, Any]] = []
        self.failures: list[str] = []

    def run_on_any_node(self, function: Callable[[Path], T]) -> T:
        deadline = time.monotonic() + RETRY_TIMEOUT_S
        while True:
            try:
                return function(random.choice(self.mountpoints))
            except OSError as error:
                if time.monotonic() > deadline:
                    raise
                print(time.strftime("%T"), "retrying:", error, file=sys.stderr, flush=True)
                time.sleep(0.2)

    def run_command(self, command: str, arguments: list[str], mountpoint: Path) -> dict[str, Any]:
        """Also accepts the errors by which a repetition finds its work done."""
        words = [self.rollfs, "snapshot", command, str(mountpoint), *arguments, "--json"]
        result = subprocess.run(words, capture_output=True, text=True, check=False)
        if "already exists" in result.stderr or "there is no snapshot" in result.stderr:
            return {}
        if result.returncode != 0:
            raise OSError(f"snapshot {command}: {result.stderr.strip()}")
        return dict(json.loads(result.stdout))

    def write_sequence(self) -> None:
        """Writes each number only after the previous one, so every instant has a prefix."""
        try:
            while True:
                self.run_on_any_node(partial(write_number, self.written_count))
                self.written_count += 1
                time.sleep(0.01)
        except OSError as error:
            self.failures.append(f"cannot write the sequence: {error}")

    def create_snapshot(self, name: str) -> None:
        min_count = self.written_count
        self.creations.append(self.run_on_any_node(partial(self.run_command, "create", [name])))
        max_count = self.written_count + 1
        numbers = self.run_on_any_node(partial(read_numbers, name))
        if numbers != list(range(len(numbers))) or not min_count <= len(numbers) <= max_count:
            self.failures.append(
                f"{name} has {len(numbers)} numbers that end with {numbers[-8:]},"
                f" expected the first {min_count} to {max_count}"
            )
        self.digests[name] = self.run_on_any_node(partial(compute_digest, name))

    def verify_and_destroy_snapshot(self) -> None:
        name = random.choice(list(self.digests))
        if self.run_on_any_node(partial(compute_digest, name)) != self.digests.pop(name):
            self.failures.append(f"{name} has changed")
        self.run_on_any_node(partial(self.run_command, "destroy", [name]))

    def run_cycles(self, duration_s: float) -> None:
        end_time = time.monotonic() + duration_s
        (self.mountpoints[0] / SEQUENCE_DIRECTORY).mkdir()
        for index in range(SEQUENCE_FILE_COUNT):
            (self.mountpoints[0] / SEQUENCE_DIRECTORY / str(index)).touch()
        threading.Thread(target=self.write_sequence, daemon=True).start()
        print("cycling", file=sys.stderr, flush=True)
        while time.monotonic() < end_time:
            self.create_snapshot(f"cycle-{len(self.creations)}")
            time.sleep(random.uniform(0, 2 * INTERVAL_S))
            if len(self.digests) > KEPT_SNAPSHOT_COUNT:
                self.verify_and_destroy_snapshot()
        while self.digests:
            self.verify_and_destroy_snapshot()
        if remaining := self.run_on_any_node(partial(self.run_command, "list", []))["snapshots"]:
            self.failures.append(f"destroyed snapshots are still listed: {remaining}")


def main() -> None:
    rollfs, mountpoints, duration_s = sys.argv[1:]
    cycle = SnapshotCycle(rollfs, [Path(path) for path in mountpoints.split(",")])
    cycle.run_cycles(float(duration_s))
    report = {
        "snapshot_count": len(cycle.creations),
        "attempt_count": sum(creation.get("attempt_count", 1) for creation in cycle.creations),
        "max_hold_ms": max(creation.get("hold_ms", 0) for creation in cycle.creations),
        "failures": cycle.failures,
    }
    print(json.dumps(report))


if __name__ == "__main__":
    main()
