#!/usr/bin/env python3
"""Runs one workload alternately with bucket locks and each variant of operation shipping.

Usage: measure-shipping.py ROLLFS_BINARY NODE_COUNT default|none BENCH_ARGUMENTS...
The third argument selects the injected latency. Each run has a new cluster, and ends with fsck.
"""

import json
import os
import pathlib
import re
import subprocess
import sys
import tempfile

binary, node_count, latency, *bench_arguments = sys.argv[1:]


def run_rollfs(*arguments):
    return subprocess.run([binary, *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout


def read_cpu_times():
    """Returns the busy time of all CPUs including steal time, and the steal time."""
    times = [int(field) for field in pathlib.Path("/proc/stat").read_text().split()[1:9]]
    return sum(times) - times[3] - times[4], times[7]


def run_bench(directory):
    """Returns the report, and the number of disk commands of each phase or trial."""
    disk_log = next(pathlib.Path(directory).glob("log*/disk*")).read_text()
    url = re.search(r"tcp://\S+", disk_log).group()
    mounts = ",".join(f"{directory}/mnt/{index}" for index in range(int(node_count)))
    command_counts, start_count = [], None
    with tempfile.TemporaryFile() as output:
        bench = subprocess.Popen([binary, "bench", *bench_arguments, "--mounts", mounts, "--json"],
                                 stdout=output, stderr=subprocess.PIPE, text=True)
        for line in bench.stderr:
            if re.search("phase:|trial:|removing", line):
                count = int(run_rollfs("disk", "count", url))
                if start_count is not None:
                    command_counts.append(count - start_count)
                start_count = count if re.search(r"phase:|trial: \d", line) else None
        bench.wait()
        output.seek(0)
        return json.load(output), command_counts


def measure_mode(mode):
    """`mode` is a value of ROLLFS_SHIPPING, optionally with ":" and the number of lock masters."""
    os.environ["ROLLFS_SHIPPING"], _, master_count = mode.partition(":")
    os.environ["ROLLFS_MASTER_COUNT"] = master_count or "64"
    options = [] if latency == "default" else ["--disk-latency", "0s", "--network-rtt", "0s"]
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        run_rollfs("cluster", "up", directory, "--nodes", node_count, *options)
        try:
            start_times = read_cpu_times()
            report, command_counts = run_bench(directory)
            busy_time, steal_time = (end - start for end, start in zip(read_cpu_times(), start_times))
        finally:
            run_rollfs("cluster", "down", directory)
        assert report["ok"], report["failure"]
        run_rollfs("cluster", "fsck", directory)
    phases = report.get("phases") or {"farm": report["scratch"] | {
        "lock_messages_per_operation": report["lock_messages_per_scratch_file"],
        "second_node_p50_ms": report["scratch"]["kinds"]["second_node"]["p50_ms"]}}
    for (name, phase), command_count in zip(phases.items(), command_counts[-len(phases):]):
        phase["disk_commands_per_operation"] = command_count / phase["count"]
        figures = {key: round(value, 3) for key, value in phase.items()
                   if re.search("^rate|achieved_rate|p50_ms|p99_ms|per_operation", key)}
        figures["steal_share"] = round(steal_time / busy_time, 2)
        print(json.dumps({"case": " ".join(sys.argv[2:]), "phase": name, "mode": mode} | figures),
              flush=True)


for _ in range(int(os.environ.get("RUN_COUNT", "3"))):
    for shipping_mode in os.environ.get("MODES", "locks plain reserving directory").split():
        measure_mode(shipping_mode)
