#!/usr/bin/env python3
"""Run the main job on a local cluster whose disk has a share of the bandwidth that it needs.

Prints one JSON line for each share. The first trial has no limit, and measures the need.
"""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

INTERVALS_PER_SECOND = 10


class Cluster:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options = options
        self.directory = directory

    def run_command(self, name: str, *arguments: object) -> str:
        command = [self.options.rollfs, "cluster", name, self.directory, *arguments]
        return subprocess.check_output(list(map(str, command)), text=True)

    def raise_disk_priority(self) -> None:
        """The stand-in represents another machine, so the nodes must not starve it."""
        pid = int((self.directory / "run/disk.pid").read_text().split()[0])
        with contextlib.suppress(OSError):
            os.setpriority(os.PRIO_PGRP, pid, -10)
            Path(f"/proc/{pid}/autogroup").write_text("-10")

    def count_disk_bytes(self) -> int:
        counters = json.loads(self.run_command("disk-stats"))
        return int(counters["read_bytes"] + counters["written_bytes"])

    def get_view_epoch(self) -> int:
        command = [self.options.rollfs, "status", self.directory / "mnt/0", "--json"]
        return int(json.loads(subprocess.check_output(command))["view_epoch"])

    def count_lease_expiries(self) -> int:
        paths = self.directory.glob("logs/node-*.log")
        return sum(path.read_text().count("the lease expired") for path in paths)

    def run_trial(self, bandwidth: int, duration_s: int) -> dict[str, Any]:
        """Limit the disk to `bandwidth` bytes per second after the setup. 0 is unlimited."""
        options = self.options
        mounts = ",".join(str(self.directory / f"mnt/{index}") for index in range(options.nodes))
        command = [options.rollfs, "bench", "farm", "--json", "--mounts", mounts]
        command += ["--seed", options.seed, "--scale", options.scale, "--rate", options.rate]
        command += ["--duration", f"{duration_s}s"]
        epoch, expiry_count = self.get_view_epoch(), self.count_lease_expiries()
        with subprocess.Popen(
            list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        ) as farm:
            if not any(line.startswith("trial:") for line in farm.stderr or []):
                raise RuntimeError("bench farm ended before its trial")
            self.run_command("limit-disk", "--bandwidth", bandwidth)
            initial_size = self.count_disk_bytes()
            time.sleep(duration_s)
            byte_rate = (self.count_disk_bytes() - initial_size) / duration_s
            self.run_command("limit-disk")
            report = json.loads(farm.communicate()[0])
        counts = report["completed_per_100ms"][: duration_s * INTERVALS_PER_SECOND]
        return {
            "ok": report["ok"],
            "limit_mb_s": round(bandwidth / 1e6),
            "used_mb_s": round(byte_rate / 1e6, 1),
            **{
                f"{part}_ms": [report[part]["p50_ms"], report[part]["p99_ms"]]
                for part in ("scratch", "background", "frames")
            },
            "fewest_calls_per_s": min(
                sum(counts[start : start + INTERVALS_PER_SECOND])
                for start in range(0, len(counts), INTERVALS_PER_SECOND)
            ),
            "lease_expiries": self.count_lease_expiries() - expiry_count,
            "new_views": self.get_view_epoch() - epoch,
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rollfs")
    parser.add_argument("shares", type=float, nargs="*", help="such as 0.8 0.1")
    parser.add_argument("--nodes", type=int, default=64)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--rate", type=int, default=5000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=int, default=30, help="seconds of each trial")
    options = parser.parse_args()
    cluster = Cluster(options, Path(tempfile.mkdtemp(prefix="disk-overload-", dir="/dev/shm")))
    cluster.run_command("up", "--nodes", options.nodes, "-o", "cache_size=256M")
    try:
        cluster.raise_disk_priority()
        unlimited = cluster.run_trial(0, options.duration)
        print(json.dumps(unlimited), flush=True)
        for share in options.shares:
            bandwidth = round(share * unlimited["used_mb_s"] * 1e6)
            print(json.dumps(cluster.run_trial(bandwidth, options.duration)), flush=True)
    finally:
        cluster.run_command("down")
        shutil.rmtree(cluster.directory)


if __name__ == "__main__":
    main()
