#!/usr/bin/env python3
"""Run `bench farm` on a temporary local cluster, and report where its time goes, as JSON.

Needs root and perf. Options that this script does not know are passed to `bench farm`.
"""

import argparse
import json
import math
import os
import subprocess
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

SAMPLE_INTERVAL_S = 0.25
SAMPLES_PER_CALLER_SCAN = 4
PROFILE_DELAY_S = 2
PROFILE_DURATION_S = 3
# The first match in a kernel stack names the activity.
STACK_CLASSES = {
    "network": ("tcp_sendmsg", "tcp_recvmsg", "net_rx_action"),
    "fuse": ("fuse_",),
    "image": ("shmem_",),
    "scheduler": ("schedule", "epoll", "futex", "nanosleep"),
}


@dataclass
class Sample:
    time_s: float
    # By process ID: the CPU time and the run queue wait of the main thread in s, and bytes read.
    counters: dict[int, tuple[float, float, int]]
    caller_states: Counter[str] = field(default_factory=Counter)


def read_counters(pid: int) -> tuple[float, float, int]:
    running_ns, queued_ns, _ = Path(f"/proc/{pid}/schedstat").read_text().split()
    read_bytes = Path(f"/proc/{pid}/io").read_text().split()[1]
    return int(running_ns) / 1e9, int(queued_ns) / 1e9, int(read_bytes)


def count_caller_states(pid: int) -> Counter[str]:
    """Count the threads of `pid` by the kernel function in which they wait; 0 is runnable."""
    states: Counter[str] = Counter()
    with suppress(OSError):
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            with suppress(OSError), open(f"/proc/{pid}/task/{thread_id}/wchan") as file:
                states[file.read()] += 1
    return states


def get_quantiles(values: Iterable[float]) -> dict[str, float]:
    ordered = sorted(values)
    return {
        name: round(ordered[math.ceil(fraction * len(ordered)) - 1], 3)
        for name, fraction in (("min", 1e-9), ("p50", 0.5), ("p90", 0.9), ("max", 1))
    }


def summarize_phase(samples: list[Sample]) -> dict[str, Any]:
    """A daemon has finished once it has read 99% of the bytes that it reads in `samples`."""
    first, last = samples[0], samples[-1]

    def get_finish_time(pid: int) -> float:
        threshold = 0.01 * first.counters[pid][2] + 0.99 * last.counters[pid][2]
        return next(s.time_s for s in samples if s.counters[pid][2] >= threshold) - first.time_s

    finish_times = get_quantiles(map(get_finish_time, first.counters))
    end = next(s for s in samples[1:] if s.time_s - first.time_s >= finish_times["p90"] - 0.001)

    def get_shares(index: int) -> dict[str, float]:
        return get_quantiles(
            (end.counters[pid][index] - values[index]) / (end.time_s - first.time_s)
            for pid, values in first.counters.items()
        )

    caller_states = sum((s.caller_states for s in samples if s.time_s <= end.time_s), Counter())
    return {
        "duration_s": round(last.time_s - first.time_s, 1),
        "finish_time_s": finish_times,
        "loop_running_share": get_shares(0),
        "loop_queued_share": get_shares(1),
        "read_mib_in_finish_order": [
            (last.counters[pid][2] - first.counters[pid][2]) >> 20
            for pid in sorted(first.counters, key=get_finish_time)
        ],
        "caller_states": dict(caller_states.most_common(12)),
    }


def summarize_profile(path: Path, roles: dict[int, str], frequency_hz: int) -> dict[str, float]:
    """Return the busy cores by the role of a process and its activity."""
    command = ["perf", "script", f"--input={path}", "--fields=pid,ip,sym"]
    output = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    counts: Counter[str] = Counter()
    for record in output.strip().split("\n\n"):
        pid, _, stack = record.partition("\n")
        if int(pid) == 0:
            continue
        is_kernel = stack.lstrip().startswith("ffff")
        classes = (n for n, symbols in STACK_CLASSES.items() if any(s in stack for s in symbols))
        activity = next(classes, "other kernel") if is_kernel else "user"
        counts[f"{roles.get(int(pid), 'other')}: {activity}"] += 1
    sample_count = frequency_hz * PROFILE_DURATION_S
    return {name: round(count / sample_count, 2) for name, count in sorted(counts.items())}


def measure_farm(
    rollfs: str, load_generator: str, cluster: Path, node_count: int, options: list[str]
) -> dict[str, Any]:
    mounts = [str(cluster / "mnt" / str(index)) for index in range(node_count)]
    pids = [
        json.loads(subprocess.check_output([rollfs, "status", "--json", mount]))["pid"]
        for mount in mounts
    ]
    disk_pid = int((cluster / "run" / "disk.pid").read_text().split()[0])
    subprocess.run(["renice", "-n", "-10", "-g", str(disk_pid)], stdout=subprocess.DEVNULL)
    with suppress(OSError):
        Path(f"/proc/{disk_pid}/autogroup").write_text("-10")

    phases: dict[str, list[Sample]] = {"start": []}
    frequency_hz = 199
    profile_path = cluster / "profile"
    profile_command = ["perf", "record", "--all-cpus", "-g", "--quiet", f"--freq={frequency_hz}"]
    profile_command += [f"--output={profile_path}", f"--delay={PROFILE_DELAY_S * 1000}"]
    profile_command += ["sleep", str(PROFILE_DELAY_S + PROFILE_DURATION_S)]
    with (cluster / "farm.json").open("w") as report_file:
        command = [
            load_generator,
            "bench",
            "farm",
            "--json",
            "--mounts",
            ",".join(mounts),
            *options,
        ]
        bench = subprocess.Popen(command, stdout=report_file, stderr=subprocess.PIPE, text=True)

    def record_samples() -> None:
        sample_count = 0
        while bench.poll() is None:
            sample = Sample(time.monotonic(), {pid: read_counters(pid) for pid in pids})
            sample_count += 1
            if sample_count % SAMPLES_PER_CALLER_SCAN == 0:
                sample.caller_states = count_caller_states(bench.pid)
            list(phases.values())[-1].append(sample)
            time.sleep(SAMPLE_INTERVAL_S)

    sampler = threading.Thread(target=record_samples)
    sampler.start()
    profiler = None
    assert bench.stderr is not None
    for line in bench.stderr:
        if line.startswith("setup: seed"):
            phases["setup"] = []
        elif line.startswith("verifying"):
            phases["cleanup"] = []
        elif line.startswith("trial:") and "scratch files/s" in line:
            phases["trial" if "warm-up" in phases else "warm-up"] = []
            profiler = subprocess.Popen(profile_command) if "trial" in phases else None
    sampler.join()
    if bench.returncode != 0 or profiler is None or profiler.wait() != 0:
        raise RuntimeError(
            f"bench farm or perf failed: {(cluster / 'farm.json').read_text()[:999]}"
        )

    report = json.loads((cluster / "farm.json").read_text())
    mount_reports = report.pop("mounts")
    roles = dict.fromkeys(pids, "daemons") | {disk_pid: "disk", bench.pid: "callers"}
    return {
        "phases": {name: summarize_phase(s) for name, s in phases.items() if len(s) > 1},
        "last_completion_s": get_quantiles(
            max(i + 1 for i, count in enumerate(m["completed_per_100ms"]) if count) / 10
            for m in mount_reports
        ),
        "longest_call_ms": get_quantiles(m["longest_stall_ms"] for m in mount_reports),
        "busy_cores": summarize_profile(profile_path, roles, frequency_hz),
        "farm": report,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("rollfs", help="the executable")
    parser.add_argument("--bench", help="the executable of the load generator, if it differs")
    parser.add_argument("--nodes", type=int, default=64)
    parser.add_argument("--disk-latency", default="500us")
    parser.add_argument("--network-rtt", default="200us")
    parser.add_argument("--warm-up", default="10s", help="must be above 0s")
    arguments, farm_options = parser.parse_known_args()

    cluster = Path(tempfile.mkdtemp(prefix="rollfs-run-", dir=os.environ.get("TMPDIR", "/dev/shm")))
    command = [arguments.rollfs, "cluster"]
    options = [f"--nodes={arguments.nodes}", f"--disk-latency={arguments.disk_latency}"]
    options += [f"--network-rtt={arguments.network_rtt}", "-o", "cache_size=256M"]
    farm_options.append(f"--warm-up={arguments.warm_up}")
    try:
        start_time = time.monotonic()
        subprocess.run([*command, "up", cluster, *options], check=True, stdout=subprocess.DEVNULL)
        mount_time = time.monotonic() - start_time
        load_generator = arguments.bench or arguments.rollfs
        result = measure_farm(
            arguments.rollfs, load_generator, cluster, arguments.nodes, farm_options
        )
        print(json.dumps({"mount_s": round(mount_time, 1), **result}))
    finally:
        if (cluster / "run" / "cluster.json").exists():
            subprocess.run([*command, "down", cluster], check=True, stdout=subprocess.DEVNULL)
        subprocess.run(["rm", "-rf", "--one-file-system", cluster], check=True)


if __name__ == "__main__":
    main()
