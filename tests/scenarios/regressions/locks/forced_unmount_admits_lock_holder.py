"""A job whose file lock has ended with `umount --force --lazy` cannot write through the next mount.

--control waits for the exit of the earlier daemon before the next mount.
"""

import fcntl
import os
import subprocess
import sys

from fault_cluster import BINARY, Cluster, exit_with_verdict, read_file, write_file

HOLDER_SCRIPT = 'exec 9<"$0/lock"; flock 9; echo ready; read line; printf old >>"$0/output"'


def start_daemon(url: str, mountpoint: str) -> subprocess.Popen[str]:
    command = [BINARY, "mount", url, mountpoint, "--foreground"]
    daemon = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    assert "mounted" in daemon.stdout.readline(), f"the mount of {mountpoint} failed"
    return daemon


def main() -> int:
    with Cluster(1) as cluster:
        url = read_file(f"{cluster.directory}/logs/disk.log").split()[2].decode()
        os.mkdir(mountpoint := f"{cluster.directory}/farm")
        daemons = [start_daemon(url, mountpoint)]
        try:
            write_file(cluster.get_path(0, "lock"), b"")
            command = ["sh", "-c", HOLDER_SCRIPT, mountpoint]
            holder = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
            )
            assert holder.stdout.readline() == "ready\n", "the holder did not start"
            subprocess.run(["umount", "--force", "--lazy", mountpoint], check=True, timeout=30)
            if "--control" in sys.argv:
                daemons[0].wait(30)
            daemons.append(start_daemon(url, mountpoint))
            os.listdir(mountpoint)
            daemons[0].wait(30)
            with open(cluster.get_path(0, "lock"), "rb") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)
                write_file(cluster.get_path(0, "output"), b"new")
                holder.communicate("\n", timeout=60)
                actual = read_file(cluster.get_path(0, "output"))
        finally:
            subprocess.run(["umount", "--lazy", mountpoint], timeout=30)
            for daemon in daemons:
                daemon.wait(30)
    print(f"output: expected=b'new' {actual=}")
    return int(actual != b"new")


if __name__ == "__main__":
    exit_with_verdict(main)
