"""A job that has lost its lock with a stopped, evicted daemon cannot write through a new mount.

--control does not stop that daemon.
"""

import fcntl
import os
import signal
import subprocess
import sys

from fault_cluster import Cluster, exit_with_verdict, read_file
from mount_helpers import get_daemon_id
from regressions.locks.forced_unmount_admits_lock_holder import start_daemon
from regressions.locks.lost_lock_holder_uses_other_path import start_holder


def main() -> int:
    with Cluster(2) as cluster:
        url = read_file(f"{cluster.directory}/logs/disk.log").split()[2].decode()
        os.mkdir(mountpoint := f"{cluster.directory}/farm")
        os.mkdir(new_path := f"{cluster.directory}/new")
        daemons = [start_daemon(url, mountpoint)]
        daemon_id = get_daemon_id(mountpoint)
        try:
            holder = start_holder(f"{mountpoint}/lock")
            if "--control" not in sys.argv:
                os.kill(daemon_id, signal.SIGSTOP)
            command = ["umount", "--force", "--lazy", "--no-canonicalize", mountpoint]
            subprocess.run(command, check=True, timeout=30)
            with open(cluster.get_path(0, "lock"), "rb") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)
                daemons.append(start_daemon(url, new_path))
                holder.communicate(f"{new_path}/output\n", timeout=60)
                actual = os.path.exists(cluster.get_path(0, "output"))
        finally:
            if "--control" not in sys.argv:
                os.kill(daemon_id, signal.SIGCONT)
            for path in (mountpoint, new_path):
                subprocess.run(["umount", "--lazy", "--quiet", path], timeout=30)
            for daemon in daemons:
                daemon.wait(60)
    print(f"the former holder has written: expected=False {actual=}")
    return int(actual)


if __name__ == "__main__":
    exit_with_verdict(main)
