"""During a freeze, commands that change the volume wait, and the snapshot schedule pauses.

A waiting command takes effect after the thaw, unless it has been killed.
"""

import json
import subprocess
import time

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs

SCHEDULE_INTERVAL = 10


def list_snapshots(mountpoint: str) -> list[str]:
    listing = json.loads(run_rollfs("snapshot", "list", mountpoint, "--json").stdout)
    return [snapshot["name"] for snapshot in listing["snapshots"]]


def main() -> int:
    with Cluster(2) as cluster:
        root = cluster.get_path(0)
        run_rollfs("snapshot", "create", root, "old")
        run_rollfs("snapshot", "schedule", root, "--weekly", 1)
        run_rollfs("freeze", cluster.get_path(1), "--timeout", "300s")
        commands = [
            subprocess.Popen([BINARY, *arguments], stdout=subprocess.DEVNULL)
            for arguments in (
                ("snapshot", "create", root, "killed"),
                ("snapshot", "create", root, "new"),
                ("snapshot", "destroy", root, "old", "--wait"),
                ("quota", "set", root, "--user", "1000", "--capacity", "1M"),
            )
        ]
        names = list_snapshots(root)
        time.sleep(SCHEDULE_INTERVAL + 3)
        frozen_state = [command.poll() for command in commands], list_snapshots(root)
        commands[0].kill()
        commands[0].wait()
        run_rollfs("thaw", root)
        statuses = [command.wait(120) for command in commands[1:]]
        thawed_state = statuses, [n for n in list_snapshots(root) if not n.startswith("weekly")]
    expected = ([None] * 4, names), ([0] * 3, ["new"])
    actual = frozen_state, thawed_state
    print(f"(exit statuses, snapshots) before and after the thaw: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
