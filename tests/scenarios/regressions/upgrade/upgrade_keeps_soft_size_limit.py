"""A mount of release 1.3.1 under a soft `ulimit -f` survives a crash after its live upgrade.

That release raises the limit when it starts, so the scenario lowers it again. --control does not.
"""

import json
import os
import resource
import signal
import subprocess
import sys

from disk_image import get_disk_url
from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs, write_file
from releases import PREVIOUS_BINARY

LIMITS = (4 << 30, resource.RLIM_INFINITY)


def get_daemon_id(mountpoint: str) -> int:
    return json.loads(run_rollfs("status", mountpoint, "--json").stdout)["pid"]


def main() -> int:
    with Cluster(1, "512M", arguments=["-o", "max_protocol=1.3"]) as cluster:
        write_file(cluster.get_path(0, "file"), b"data")
        mountpoint = cluster.get_path(1)
        os.mkdir(mountpoint)
        command = [PREVIOUS_BINARY, "mount", get_disk_url(cluster), mountpoint]
        mount = subprocess.Popen([*command, "--foreground"], stdout=subprocess.PIPE)
        try:
            assert mount.stdout and b"mounted" in mount.stdout.readline()
            if "--control" not in sys.argv:
                resource.prlimit(get_daemon_id(mountpoint), resource.RLIMIT_FSIZE, LIMITS)
            run_rollfs("upgrade", "node", mountpoint, "--binary", BINARY)
            os.kill(get_daemon_id(mountpoint), signal.SIGKILL)
            result = subprocess.run(["cat", f"{mountpoint}/file"], capture_output=True, timeout=100)
        finally:
            mount.terminate()
            mount.wait(100)
            subprocess.run(["umount", "--lazy", mountpoint], capture_output=True, timeout=30)
    print(f"expected b'data', actual {result.stdout or result.stderr}")
    return int(result.stdout != b"data")


if __name__ == "__main__":
    exit_with_verdict(main)
