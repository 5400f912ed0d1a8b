"""The example of `rollfs freeze --help` fails if it takes no snapshot, and ends no other freeze.
--control omits the freeze of the other job.
"""

import shlex
import subprocess
import sys

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs

IS_CONTROL = "--control" in sys.argv


def main() -> int:
    with Cluster(1) as cluster:
        mountpoint = cluster.get_path(0)
        script = (
            run_rollfs("freeze", "--help")
            .stdout.split("Example:")[1]
            .replace("rollfs ", f"{shlex.quote(BINARY)} ")
            .replace("/mnt/farm", mountpoint)
            .replace("take-snapshot", "echo snapshot")
        )
        if not IS_CONTROL:
            run_rollfs("freeze", mountpoint, "--timeout", "120s")
        result = subprocess.run(["sh", "-c", script], stdout=subprocess.PIPE, text=True)
        is_frozen = run_rollfs("thaw", mountpoint, check=False).returncode == 0
    actual = ("snapshot" in result.stdout, result.returncode == 0, is_frozen)
    expected = (IS_CONTROL, IS_CONTROL, not IS_CONTROL)
    print(f"snapshot taken, exit status 0, still frozen: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
