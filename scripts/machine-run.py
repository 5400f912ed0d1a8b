#!/usr/bin/env python3
"""Run one machine's share of the main job on several machines, with faults and upgrades.

Start it on every machine within 120 s, with the same arguments except --machine-index. The
machines coordinate through the volume. Machine 0 ends with the reports and logs of all in
OUTPUT_DIRECTORY, which machine-report.py evaluates. docs/development/bench.md has an example.
"""

import argparse
import itertools
import json
import random
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

POLL_INTERVAL_S = 0.1
STEP_TIMEOUT_S = 900
STATUS_INTERVAL_S = 2


@dataclass(frozen=True)
class Event:
    """The rollfs commands that run for each selected node, `interval_s` apart."""

    start_s: float
    interval_s: float
    nodes: range | None  # None selects the coordinator.
    arguments: list[str]


def parse_event(text: str) -> Event:
    start_s, interval_s, selection, *arguments = shlex.split(text)
    nodes = None
    if selection != "coordinator":
        bounds = [int(bound) for bound in selection.split(":")]
        nodes = range(*bounds) if len(bounds) > 1 else range(bounds[0], bounds[0] + 1)
    return Event(float(start_s), float(interval_s), nodes, arguments)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("rollfs", help="the executable for the commands")
    add("output_directory", type=Path)
    add(
        "--disk",
        required=True,
        help="tcp://HOST:PORT[+HOST:PORT...] of a stand-in with a new volume",
    )
    add("--machine-index", type=int, required=True)
    add("--machine-count", type=int, required=True)
    add("--nodes", type=int, default=2, help="mounts per machine (default 2)")
    add("--binary", help="the executable of the nodes (default: ROLLFS)")
    add("--generator", help="the executable of `bench farm` (default: ROLLFS)")
    add("--mount-options", default="cache_size=256M")
    add("--network-rtt", default="0s", help="added to each round trip between nodes")
    add("--seed", type=int, required=True)
    add("--scale", default="1")
    add(
        "--rates",
        type=int,
        nargs="+",
        default=[5000],
        help="one trial each; the last has the events",
    )
    add("--warm-up", type=int, default=0, help="seconds before each trial")
    add("--duration", type=int, default=60, help="seconds of each trial")
    add("--history-interval", help="also run `bench history` with this interval")
    add("--history-skip", help="the workloads that it omits")
    add(
        "--event",
        type=parse_event,
        action="append",
        default=[],
        help="'START_S INTERVAL_S NODES ARGUMENTS...'. NODES is a number, FIRST:END[:STEP] or "
        "`coordinator`. {directory}, {index} and {mountpoint} are replaced for each node. "
        "`;` separates rollfs commands and `sleep SECONDS`",
    )
    return parser.parse_args()


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + STEP_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {STEP_TIMEOUT_S} s for {description}")
        time.sleep(POLL_INTERVAL_S)


class MachineRun:
    def __init__(self, options: argparse.Namespace, cluster_directory: Path) -> None:
        self.options = options
        self.cluster_directory = cluster_directory
        self.first_node: int = options.machine_index * options.nodes
        self.mountpoints = [cluster_directory / f"mnt/{index}" for index in range(options.nodes)]
        self.output_directory: Path = options.output_directory / str(options.machine_index)
        self.killed_indexes: set[int] = set()  # Later events omit these nodes.
        self.workloads: list[subprocess.Popen[bytes]] = []

    def run_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        command = [self.options.rollfs, *map(str, arguments)]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def run_commands(self, arguments: list[str]) -> str | None:
        """Run the commands of an event, and return the first error."""
        for is_separator, group in itertools.groupby(arguments, lambda word: word == ";"):
            command = list(group)
            if command[0] == "sleep":
                time.sleep(float(command[1]))
            elif not is_separator and (result := self.run_command(*command)).returncode != 0:
                return f"status {result.returncode}: {result.stderr}"
        return None

    def append_record(self, name: str, record: dict[str, Any]) -> None:
        with (self.output_directory / name).open("a") as file:
            file.write(json.dumps(record) + "\n")

    def read_status(self, index: int) -> dict[str, Any]:
        """Return an empty status for a node that does not answer."""
        result = self.run_command("status", self.mountpoints[index], "--json")
        return json.loads(result.stdout) if result.returncode == 0 else {}

    def sample_statuses(self, has_ended: threading.Event) -> None:
        while not has_ended.wait(STATUS_INTERVAL_S):
            status = self.read_status(random.randrange(self.options.nodes))
            if version := status.get("protocol_version"):
                versions = [member["supported_protocol_versions"] for member in status["members"]]
                record = {
                    "view_epoch": status["view_epoch"],
                    "protocol_version": version,
                    "is_supported": all(version in supported for supported in versions),
                }
                self.append_record("statuses.jsonl", record)

    def sample_disk_ports(self, trial_name: str) -> None:
        """On machine 0, record the counters of each port of the stand-in."""
        if self.options.machine_index > 0:
            return
        for address in self.options.disk.removeprefix("tcp://").split("+"):
            result = self.run_command("disk", "stats", f"tcp://{address}")
            if result.returncode == 0:
                record = {"address": address, "time": time.time(), **json.loads(result.stdout)}
                self.append_record(f"{trial_name}.ports", record)

    def start_workload(
        self, name: str, command: list[object], ready_text: str, ready_count: int = 1
    ) -> subprocess.Popen[bytes]:
        """Return when the progress in NAME.log contains `ready_text` `ready_count` times."""
        mounts = ",".join(map(str, self.mountpoints))
        log_path = self.output_directory / f"{name}.log"
        with log_path.open("w") as log, log_path.with_suffix(".json").open("w") as report:
            arguments = [*map(str, command), "--mounts", mounts, "--json"]
            process = subprocess.Popen(arguments, stdout=report, stderr=log)
        self.workloads.append(process)

        def is_ready() -> bool:
            if process.poll() is not None:
                raise RuntimeError(f"{name} ended early: {log_path.read_text()[-500:]}")
            return log_path.read_text().count(ready_text) >= ready_count

        wait_until(is_ready, f"the start of {name}")
        return process

    def run_event(self, trial_name: str, event: Event, index: int, due_time: float) -> None:
        time.sleep(max(0.0, due_time - time.time()))
        if event.nodes is None and not self.read_status(index).get("is_coordinator"):
            return
        if index in self.killed_indexes:
            return
        if event.arguments[-1] == "kill":
            self.killed_indexes.add(index)
        values = {
            "directory": self.cluster_directory,
            "index": index,
            "mountpoint": self.mountpoints[index],
        }
        start_time = time.time()
        error = self.run_commands([argument.format(**values) for argument in event.arguments])
        record = {
            "start_s": event.start_s,
            "arguments": event.arguments,
            "node": self.first_node + index,
            "start_time": start_time,
            "end_time": time.time(),
            "error": error,
        }
        self.append_record(f"{trial_name}.events", record)

    def run_trial(self, rate: int, events: list[Event]) -> None:
        options = self.options
        name = f"farm-{rate}"
        command: list[object] = [options.generator or options.rollfs, "bench", "farm"]
        command += ["--name", name, "--seed", options.seed + rate, "--scale", options.scale]
        command += ["--process-count", options.machine_count]
        command += ["--process-index", options.machine_index, "--rate", rate]
        command += ["--warm-up", f"{options.warm_up}s", "--duration", f"{options.duration}s"]
        command += ["--tolerate-node-failures"] if events else []
        command += [] if options.history_interval else ["--keep-files"]
        farm = self.start_workload(name, command, "files/s for", 2 if options.warm_up else 1)
        start_time = time.time()
        self.sample_disk_ports(name)
        with ThreadPoolExecutor(max(1, len(events) * options.nodes)) as executor:
            futures = []
            for event in events:
                for index in range(options.nodes):
                    node = self.first_node + index
                    # The machines take turns.
                    nodes = sorted(event.nodes or [node], key=lambda other: other % options.nodes)
                    if node in nodes:
                        due_time = start_time + event.start_s + nodes.index(node) * event.interval_s
                        futures.append(
                            executor.submit(self.run_event, name, event, index, due_time)
                        )
            for future in futures:
                future.result()
        time.sleep(max(0.0, start_time + options.duration - time.time()))
        self.sample_disk_ports(name)
        farm.wait()

    def start_history(self) -> subprocess.Popen[bytes]:
        options = self.options
        command: list[object] = [options.rollfs, "bench", "history", "--name", "history"]
        command += ["--node-count", options.machine_count * options.nodes]
        command += ["--first-node", self.first_node, "--seed", options.seed]
        command += ["--duration", "86400s", "--interval", options.history_interval]
        command += ["--orphan-size", "1M", "--record", self.output_directory / "run.history"]
        command += ["--skip", options.history_skip] if options.history_skip else []
        return self.start_workload("history", command, "recording")

    def gather_results(self) -> None:
        """Copy the output of all machines to machine 0, after its check of the free space."""
        options = self.options
        index = next(index for index in range(options.nodes) if self.read_status(index))
        exchange_directory = self.mountpoints[index] / "results"
        if options.machine_index > 0:
            wait_until(exchange_directory.exists, "the end of machine 0")
            name = exchange_directory / f"partial-{options.machine_index}"
            archive = Path(shutil.make_archive(str(name), "tar", self.output_directory))
            archive.rename(exchange_directory / f"{options.machine_index}.tar")
            return
        exchange_directory.mkdir()
        for machine in range(1, options.machine_count):
            archive = exchange_directory / f"{machine}.tar"
            wait_until(archive.exists, f"the results of machine {machine}")
            shutil.unpack_archive(archive, options.output_directory / str(machine))

    def copy_logs(self) -> None:
        logs = self.cluster_directory / "logs"
        shutil.copytree(logs, self.output_directory / "logs", dirs_exist_ok=True)

    def run_workloads(self) -> None:
        has_ended = threading.Event()
        threading.Thread(target=self.sample_statuses, args=[has_ended], daemon=True).start()
        history = self.start_history() if self.options.history_interval else None
        for rate in self.options.rates:
            self.run_trial(rate, self.options.event if rate == self.options.rates[-1] else [])
        has_ended.set()
        if history:
            history.terminate()
            history.wait()
        self.copy_logs()
        self.gather_results()

    def run_cluster(self) -> None:
        options = self.options
        self.output_directory.mkdir(parents=True)
        arguments = ["--nodes", options.nodes, "--first-node", self.first_node]
        arguments += ["--disk", options.disk, "--network-rtt", options.network_rtt]
        arguments += ["--binary", options.binary or options.rollfs, "-o", options.mount_options]
        try:
            result = self.run_command("cluster", "up", self.cluster_directory, *arguments)
            if result.returncode != 0:
                raise RuntimeError(result.stderr)
            self.run_workloads()
        finally:
            for workload in self.workloads:
                workload.kill()
            result = self.run_command("cluster", "down", self.cluster_directory)
            sys.stderr.write(result.stderr)
            self.copy_logs()
            if result.returncode == 0:
                shutil.rmtree(self.cluster_directory)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    MachineRun(parse_arguments(), Path(tempfile.mkdtemp(prefix="rollfs-run-"))).run_cluster()
