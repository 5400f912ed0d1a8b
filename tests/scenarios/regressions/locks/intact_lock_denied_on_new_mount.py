"""A job whose file lock on a detached, running mount is intact can write through a new mount.

The node has been evicted earlier, while another job, which has exited since, had locked that file.
--control omits the eviction.
"""

import os
import subprocess
import sys

from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs
from regressions.locks.forced_unmount_admits_lock_holder import start_daemon

HOLDER_SCRIPT = 'exec 9<"$0"; flock --shared 9; echo ready; read path && mkdir "$path"'


def start_holder(path: str) -> subprocess.Popen[str]:
    command = ["sh", "-c", HOLDER_SCRIPT, path]
    holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert holder.stdout.readline() == "ready\n", f"the holder of {path} did not start"
    return holder


def main() -> int:
    with Cluster(1) as cluster:
        url = read_file(f"{cluster.directory}/logs/disk.log").split()[2].decode()
        os.mkdir(mountpoint := f"{cluster.directory}/farm")
        os.mkdir(new_path := f"{cluster.directory}/new")
        open(cluster.get_path(0, "lock"), "wb").close()
        daemons = [start_daemon(url, mountpoint)]
        try:
            first_holder = start_holder(f"{mountpoint}/lock")
            if "--control" not in sys.argv:
                name = f"{os.uname().nodename}:{mountpoint}"
                run_rollfs("node", "evict", cluster.get_path(0), name)
                script = 'until mkdir "$0/rejoined"; do sleep 1; done'
                subprocess.run(["sh", "-c", script, mountpoint], timeout=60)
            holder = start_holder(f"{mountpoint}/lock")
            first_holder.communicate("", timeout=30)
            subprocess.run(["umount", "--lazy", mountpoint], check=True, timeout=30)
            daemons.append(start_daemon(url, new_path))
            probe = ["flock", "--nonblock", cluster.get_path(0, "lock"), "true"]
            assert subprocess.call(probe) == 1, "the lock of the second job is not held"
            holder.communicate(f"{new_path}/output\n", timeout=60)
            actual = os.path.exists(cluster.get_path(0, "output"))
        finally:
            for path in (mountpoint, new_path):
                subprocess.run(["umount", "--lazy", "--quiet", path], timeout=30)
            for daemon in daemons:
                daemon.wait(30)
    print(f"success of the mkdir: expected=True {actual=}")
    return int(not actual)


if __name__ == "__main__":
    exit_with_verdict(main)
