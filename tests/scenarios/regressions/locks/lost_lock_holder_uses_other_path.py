"""A job whose file lock has ended with its mount cannot write through a new mount at another path.

A job whose lock on a running mount is intact can. --control omits the unmount.
"""

import os
import subprocess
import sys

from fault_cluster import Cluster, exit_with_verdict, read_file, write_file
from regressions.locks.forced_unmount_admits_lock_holder import start_daemon

HOLDER_SCRIPT = 'exec 9<"$0"; flock 9; echo ready; read path; mkdir "$path"'
IS_CONTROL = "--control" in sys.argv


def start_holder(path: str) -> subprocess.Popen[str]:
    write_file(path, b"")
    command = ["sh", "-c", HOLDER_SCRIPT, path]
    holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert holder.stdout.readline() == "ready\n", f"the holder of {path} did not start"
    return holder


def main() -> int:
    with Cluster(1) as cluster:
        url = read_file(f"{cluster.directory}/logs/disk.log").split()[2].decode()
        old_path, new_path = (f"{cluster.directory}/{name}" for name in ("old", "new"))
        os.mkdir(old_path)
        os.mkdir(new_path)
        daemons = [start_daemon(url, old_path)]
        try:
            holders = {
                "lost": start_holder(f"{old_path}/first"),
                "intact": start_holder(cluster.get_path(0, "second")),
            }
            if not IS_CONTROL:
                subprocess.run(["umount", "--force", "--lazy", old_path], check=True, timeout=30)
            daemons.append(start_daemon(url, new_path))
            if not IS_CONTROL:
                daemons[0].wait(30)
            for name, holder in holders.items():
                holder.communicate(f"{new_path}/{name}\n", timeout=60)
            actual = [name for name in holders if os.path.exists(cluster.get_path(0, name))]
        finally:
            for path in (old_path, new_path):
                subprocess.run(["umount", "--lazy", "--quiet", path], timeout=30)
            for daemon in daemons:
                daemon.wait(30)
    expected = ["lost", "intact"] if IS_CONTROL else ["intact"]
    print(f"new directories: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
