"""During a freeze, commands that change the volume wait or fail, and a close seals no file.

--control runs only the commands that read.
"""

import os
import subprocess
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict, run_rollfs
from uncommitted_changes import start_call

COMMAND_TIMEOUT = 4


def has_succeeded(cluster: ControlledCluster, arguments: tuple[str, ...]) -> bool:
    options = {"check": False, "timeout": COMMAND_TIMEOUT}
    try:
        return cluster.controller.apply(run_rollfs, arguments, options).returncode == 0
    except subprocess.TimeoutExpired:
        return False


def main() -> int:
    with ControlledCluster(2) as cluster:
        root, directory = cluster.get_path(0), cluster.get_path(0, "directory")
        os.mkdir(directory)
        run_rollfs("seal", "--on-close", directory)
        run_rollfs("snapshot", "create", root, "old")
        descriptor = os.open(f"{directory}/file", os.O_WRONLY | os.O_CREAT)
        if not has_succeeded(cluster, ("freeze", root, "--timeout", "60s")):
            return 2
        commands = {
            "snapshot create": ("snapshot", "create", root, "new"),
            "snapshot destroy": ("snapshot", "destroy", root, "old", "--wait"),
            "quota set": ("quota", "set", root, "--user", "1000", "--capacity", "1M"),
        }
        changes = []
        if "--control" in sys.argv:
            assert has_succeeded(cluster, ("snapshot", "list", root)), "snapshot list failed"
        else:
            changes = [
                name for name, command in commands.items() if has_succeeded(cluster, command)
            ]
            start_call(os.close, descriptor)
        time.sleep(1)
        if os.getxattr(cluster.get_path(1, "directory/file"), "system.rollfs.seal") == b"sealed":
            changes.append("seal on close")
        was_frozen = has_succeeded(cluster, ("thaw", root))
        if "--control" in sys.argv:
            os.close(descriptor)
    print(f"thaw succeeded: {was_frozen}")
    print(f"changes during the freeze: expected=[] actual={changes}")
    return int(was_frozen and bool(changes))


if __name__ == "__main__":
    exit_with_verdict(main)
