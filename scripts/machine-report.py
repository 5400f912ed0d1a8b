#!/usr/bin/env python3
"""Print the figures of a run of machine-run.py, and fail if it broke a promise.

A node is faulty from its first `cluster` event on. docs/development/bench.md describes the output.
"""

import argparse
import json
import re
import statistics
import subprocess
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any

Record = dict[str, Any]

INTERVALS_PER_SECOND = 10
BASELINE_S = 5
STALL_LIMIT_MS = 30_000


def read_records(directory: Path, name: str) -> list[Record]:
    paths = directory.glob(f"*/{name}")
    return [json.loads(line) for path in paths for line in path.read_text().splitlines()]


def format_spread(values: list[float]) -> str:
    return f"{statistics.median(values):.1f} ({max(values):.1f})"


def select_faulty_nodes(events: list[Record]) -> set[int]:
    return {event["node"] for event in events if event["arguments"][0] == "cluster"}


class Trial:
    def __init__(self, directory: Path, name: str) -> None:
        self.name = name
        paths = sorted(directory.glob(f"*/{name}.json"), key=lambda path: int(path.parent.name))
        self.reports: list[Record] = [json.loads(path.read_text()) for path in paths]
        self.events = read_records(directory, f"{name}.events")
        self.port_samples = read_records(directory, f"{name}.ports")
        self.mounts: list[Record] = [
            mount | {"machine": machine, "start_time": report.get("start_unix_time")}
            for machine, report in enumerate(self.reports)
            for mount in report["mounts"]
        ]

    def print_latencies(self) -> None:
        print(f"{self.name}: {len(self.mounts)} nodes; ms on the median machine (and the worst)")
        for part in ("scratch", "background"):
            parts = [report[part] for report in self.reports]
            rate = sum(entry["achieved_rate"] for entry in parts)
            p50, p99 = (format_spread([p[key] for p in parts]) for key in ("p50_ms", "p99_ms"))
            print(f"  {part}: {rate:.0f}/s, p50 {p50}, p99 {p99}")

    def print_disk_ports(self) -> None:
        first_samples: dict[str, Record] = {}
        for sample in self.port_samples:
            first = first_samples.setdefault(sample["address"], sample)
            if duration_s := sample["time"] - first["time"]:
                reads, writes, read_bytes, written_bytes = (
                    (sample[key] - first[key]) / duration_s
                    for key in ("read_count", "write_count", "read_bytes", "written_bytes")
                )
                print(
                    f"  disk port {sample['address']}: {reads + writes:.0f} commands/s,"
                    f" {read_bytes / 1e6:.1f} MB/s read, {written_bytes / 1e6:.1f} MB/s written"
                )

    def slice_timeline(
        self, node: int, key: str, start_time: float, end_time: float
    ) -> list[float]:
        mount = self.mounts[node]
        start, end = (
            max(0, round((time - mount["start_time"]) * INTERVALS_PER_SECOND))
            for time in (start_time, end_time)
        )
        return list(mount[key][start:end])

    def print_effect(self, events: list[Record], end_time: float) -> None:
        """Describe the time from the first of `events`, which have one command, to `end_time`."""
        start_time = min(event["start_time"] for event in events)
        faulty_nodes = select_faulty_nodes(events)
        nodes = [node for node in range(len(self.mounts)) if node not in faulty_nodes]
        key = "longest_stall_ms_per_100ms"
        stall_ms = max(
            max(self.slice_timeline(node, key, start_time, end_time), default=0) for node in nodes
        )
        # The load of a machine opens files through its faulty mounts too, and waits for them.
        faulty_machines = {self.mounts[node]["machine"] for node in faulty_nodes}
        nodes = [n for n in nodes if self.mounts[n]["machine"] not in faulty_machines] or nodes

        def count_operations(first_s: int, end_s: int) -> float:
            times = (start_time + first_s, start_time + end_s)
            return sum(sum(self.slice_timeline(n, "completed_per_100ms", *times)) for n in nodes)

        baseline = max(1.0, count_operations(-BASELINE_S, 0) / BASELINE_S)
        percentages = [
            round(100 * count_operations(second, second + 1) / baseline)
            for second in range(int(end_time - start_time))
        ]
        duration_s = max(event["end_time"] for event in events) - start_time
        target = f"node {events[0]['node']}" if len(events) == 1 else f"{len(events)} nodes"
        print(f"  {' '.join(events[0]['arguments'])}: {target} in {duration_s:.1f} s")
        lowest_percentage = min(percentages, default=100)
        print(
            f"    longest call {stall_ms / 1000:.2f} s, lowest rate {lowest_percentage}%,"
            f" below 90% in seconds {[s for s, value in enumerate(percentages) if value < 90]}"
        )

    def print_effects(self) -> None:
        groups: dict[float, list[Record]] = defaultdict(list)
        for event in sorted(self.events, key=lambda event: event["start_time"]):
            groups[event["start_s"]].append(event)
        end_times = [events[0]["start_time"] for events in groups.values()][1:]
        end_times.append(min(r["start_unix_time"] + r["duration_s"] for r in self.reports))
        for events, end_time in zip(groups.values(), end_times, strict=False):
            self.print_effect(events, end_time)

    def list_problems(self) -> list[str]:
        problems = [f"{self.name}: {r['failure']}" for r in self.reports if not r["ok"]]
        faulty_nodes = select_faulty_nodes(self.events)
        for node, mount in enumerate(self.mounts):
            stall_ms = mount.get("longest_stall_ms", 0)
            if node not in faulty_nodes and (mount["errors"] or stall_ms > STALL_LIMIT_MS):
                problems.append(
                    f"node {node}: longest call {stall_ms} ms, errors {mount['errors']}"
                )
        for event in self.events:
            if event["error"]:
                problems.append(f"node {event['node']}: {event['arguments']}: {event['error']}")
        return problems


def check_versions(directory: Path) -> list[str]:
    statuses = read_records(directory, "statuses.jsonl")
    versions = {status["view_epoch"]: status["protocol_version"] for status in statuses}
    print(f"versions: {len(statuses)} statuses, protocols {sorted(set(versions.values()))}")
    return [
        f"view {status['view_epoch']} has two protocols, or a member that lacks the active one"
        for status in statuses
        if not status["is_supported"]
        or status["protocol_version"] != versions[status["view_epoch"]]
    ]


def check_evictions(directory: Path, faulty_nodes: set[int]) -> list[str]:
    logs = "".join(path.read_text() for path in directory.glob("*/logs/node-*.log"))
    evictions = re.findall(r"evicts node \d+ \(node-(\d+)\): (.*)", logs)
    print(f"evicted nodes: {sorted({int(node) for node, _ in evictions})}")
    return [
        f"healthy node {node} was evicted: {cause}"
        for node, cause in sorted(set(evictions))
        if int(node) not in faulty_nodes
    ]


def check_history(options: argparse.Namespace, faulty_nodes: set[int]) -> list[str]:
    paths = list(options.directory.glob("*/run.history"))
    if not paths:
        return []
    command = [options.rollfs, "bench", "history", "--clock-skew", options.clock_skew]
    command += ["--faulty-nodes", ",".join(map(str, faulty_nodes)) or "none", "--check", *paths]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    report_path = options.directory / "history.txt"
    report_path.write_text(result.stdout)
    print(f"history: {len(paths)} records checked")
    return [f"{result.stderr.strip()}; see {report_path}"] if result.returncode else []


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rollfs")
    parser.add_argument("directory", type=Path, help="the output directory of machine 0")
    parser.add_argument("--clock-skew", default="0s", help="between the machines, for the history")
    options = parser.parse_args()
    paths = sorted(options.directory.glob("0/farm-*.json"), key=lambda path: path.stat().st_mtime)
    problems = [] if paths else [f"{options.directory} has no report of a trial"]
    faulty_nodes: set[int] = set()
    for path in paths:
        trial = Trial(options.directory, path.stem)
        if all("scratch" in report for report in trial.reports):
            trial.print_latencies()
            trial.print_disk_ports()
            trial.print_effects()
        problems += trial.list_problems()
        faulty_nodes |= select_faulty_nodes(trial.events)
    problems += check_versions(options.directory)
    problems += check_evictions(options.directory, faulty_nodes)
    problems += check_history(options, faulty_nodes)
    print("\n".join([*problems, f"verdict: {'failed' if problems else 'passed'}"]))
    sys.exit(1 if problems else 0)


if __name__ == "__main__":
    main()
