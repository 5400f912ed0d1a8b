"""`mount -s` ignores an unknown option, and `mount -N` and `umount -N` use another namespace.

The daemon is stopped for STALL_DURATION during the unmount, which must wait for it.
"""

import os
import signal
import subprocess
import tempfile
import threading
import time

from fault_cluster import Cluster, exit_with_verdict
from mount_helpers import get_daemon_id, install_helpers, is_running, stop_only_node

STALL_DURATION = 3


def unmount_during_stall(daemon_id: int, *arguments: str) -> bool:
    """Returns whether umount(8) has succeeded, and not before the end of the daemon."""
    os.kill(daemon_id, signal.SIGSTOP)
    timer = threading.Timer(STALL_DURATION, os.kill, (daemon_id, signal.SIGCONT))
    timer.start()
    has_waited = subprocess.call(["umount", *arguments]) == 0 and not is_running(daemon_id)
    timer.join()
    return has_waited


def check_sloppy_mount(disk: str, mountpoint: str) -> bool:
    command = ["mount", "-t", "rollfs", disk, mountpoint, "-o"]
    assert subprocess.call([*command, "unknown"]) != 0, "an unknown option is accepted without -s"
    assert subprocess.call([*command, "cache_size=x", "-s"]) != 0, "-s accepts an invalid value"
    if subprocess.call([*command, "unknown,other=1,hard", "-s"]) != 0:
        return False
    return subprocess.call(["umount", mountpoint]) == 0


def check_other_namespace(disk: str, mountpoint: str) -> bool:
    with subprocess.Popen(["unshare", "--mount", "cat"], stdin=subprocess.PIPE) as process:
        while os.readlink(f"/proc/{process.pid}/ns/mnt") == os.readlink("/proc/self/ns/mnt"):
            time.sleep(0.01)
        namespace = ("-N", str(process.pid))
        if subprocess.call(["mount", *namespace, "-t", "rollfs", disk, mountpoint]) != 0:
            return False
        is_private = not os.path.ismount(mountpoint)
        daemon_id = get_daemon_id(mountpoint, ("nsenter", "--mount", "--target", str(process.pid)))
        return unmount_during_stall(daemon_id, *namespace, mountpoint) and is_private


def check_moved_mount(disk: str, mountpoint: str) -> bool:
    target = f"{mountpoint}-moved"
    os.mkdir(target)
    subprocess.run(["mount", "-t", "rollfs", disk, mountpoint], check=True)
    daemon_id = get_daemon_id(mountpoint)
    subprocess.run(["mount", "--move", mountpoint, target], check=True)
    return unmount_during_stall(daemon_id, target)


def main() -> int:
    with tempfile.TemporaryDirectory() as prefix, Cluster(1) as cluster:
        install_helpers(prefix)
        disk, mountpoint = stop_only_node(cluster), f"{cluster.directory}/mountpoint"
        os.mkdir(mountpoint)
        checks = (check_sloppy_mount, check_other_namespace, check_moved_mount)
        results = {check.__name__: check(disk, mountpoint) for check in checks}
    print(f"expected only True, actual={results}")
    return int(not all(results.values()))


if __name__ == "__main__":
    exit_with_verdict(main)
