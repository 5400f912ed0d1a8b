"""A node mounts although the header of its closed log is damaged.

An earlier repair has zeroed the slot tables, so the old entries of the ring pass for unapplied
updates. --control omits that repair.
"""

import os
import signal
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs, write_file

IS_CONTROL = "--control" in sys.argv
DAMAGE_OFFSET = 40  # The log of slot 1 starts at 4 MiB, which is the start of stripe 1.


def main() -> int:
    with Cluster(2) as cluster:
        statuses = cluster.wait_until_healthy()
        for node in range(2):
            write_file(cluster.get_path(node, f"file-{node}"), b"data")
        orphan = os.open(cluster.get_path(0, "file-0"), os.O_PATH)  # Makes the repair rebuild.
        os.unlink(cluster.get_path(0, "file-0"))
        time.sleep(2)
        for status in statuses:
            os.killpg(os.getpgid(status["pid"]), signal.SIGKILL)
        os.close(orphan)
        time.sleep(1)
        if not IS_CONTROL:
            url = read_file(f"{cluster.directory}/logs/disk.log").split()[2].decode()
            assert "rebuilt the slot tables" in run_rollfs("fsck", url, "--repair").stdout
        cluster.control_node(0, "start")
        cluster.control_node(0, "stop")
        cluster.control_node(0, "start")  # Takes slot 0.
        with open(f"{cluster.directory}/image/stripe-01", "r+b") as stripe:
            os.pwrite(stripe.fileno(), b"damaged!", DAMAGE_OFFSET)
        mount = cluster.control_node(1, "start", check=False)
        time.sleep(12)
        print("pending recoveries:", (cluster.get_status(0) or {}).get("recoveries"))
        cluster.control_node(0, "stop", check=False)
        remount = cluster.control_node(0, "start", check=False)
    for result in (mount, remount):
        print(f"expected status 0, actual {result.returncode} {result.stderr.splitlines()[-1:]}")
    return 1 if mount.returncode or remount.returncode else 0


if __name__ == "__main__":
    exit_with_verdict(main)
