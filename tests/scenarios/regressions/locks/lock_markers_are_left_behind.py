"""No marker of a file lock stays once a killed mount is unused.

Live upgrades in both directions keep it. The next mount of any volume removes those of the
killed mount.
"""

import os
import subprocess
from pathlib import Path

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs
from regressions.locks.lost_lock_holder_uses_other_path import start_holder
from releases import PREVIOUS_BINARY

MARKER_DIRECTORY = Path("/run/rollfs-locks")


def count_markers() -> int:
    return len(list(MARKER_DIRECTORY.glob("*/*")))


def main() -> int:
    MARKER_DIRECTORY.mkdir(mode=0o700, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "none", MARKER_DIRECTORY], check=True)
    actual = {}
    with Cluster(2, arguments=["-o", "max_protocol=1.3"]) as cluster:
        holder = start_holder(cluster.get_path(1, "lock"))
        binaries = {"upgrade": BINARY, "downgrade": PREVIOUS_BINARY}
        for step, binary in (*binaries.items(), ("second upgrade", BINARY)):
            run_rollfs("upgrade", "node", cluster.get_path(1), "--binary", binary)
            cluster.wait_until_healthy()
            actual[step] = count_markers()
        cluster.control_node(1, "kill")
        holder.kill()
        holder.wait()
    # Another filesystem can have taken the device number, which only delays the removal.
    for marker_directory in MARKER_DIRECTORY.iterdir():
        marker_directory.rename(MARKER_DIRECTORY / str(int(marker_directory.name) + (1 << 31)))
    actual["kill"] = count_markers()
    with Cluster(1) as cluster:
        os.mkdir(cluster.get_path(0, "directory"))
        actual["next mount"] = count_markers()
    expected = {"upgrade": 1, "downgrade": 1, "second upgrade": 1, "kill": 1, "next mount": 0}
    print(f"markers: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
