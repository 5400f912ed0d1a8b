"""Runs another scenario in a container whose host has unmounted every node.

Usage: run.sh BUILD_DIRECTORY host_umount.py SCENARIO [--control]
"""

import ctypes
import os
import runpy
import subprocess
import sys

from fault_cluster import Cluster

CLONE_NEWNS = 0x20000


def enter_container(cluster: Cluster) -> None:
    """Moves the caller to a copy of its mount namespace, and unmounts the nodes in the original."""
    with open("/proc/thread-self/ns/mnt") as host:
        if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
            raise RuntimeError("unshare(CLONE_NEWNS) failed")
        command = ["nsenter", f"--mount=/proc/self/fd/{host.fileno()}", "umount", "--lazy"]
        command += [cluster.get_path(node) for node in range(cluster.node_count)]
        subprocess.run(command, pass_fds=[host.fileno()], check=True)


def main() -> None:
    start_cluster = Cluster.__enter__

    def start_unmounted_cluster(cluster: Cluster) -> Cluster:
        enter_container(start_cluster(cluster))
        return cluster

    Cluster.__enter__ = start_unmounted_cluster
    sys.argv[0] = os.path.abspath(sys.argv.pop(2))
    runpy.run_path(sys.argv[0], run_name="__main__")


if __name__ == "__main__":
    main()
