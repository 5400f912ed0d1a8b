"""A live return to an older release is refused while it would drop a lost lock or store."""

import os
import subprocess
import sys
import time

from fault_cluster import BINARY, ControlledCluster, exit_with_verdict, read_file, run_rollfs

RELEASES = ("ROLLFS_1_2_1_BINARY", "ROLLFS_1_2_1_BINARY")
WRITER = """
import mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_CREAT | os.O_RDWR)
os.write(descriptor, b"old")
os.fsync(descriptor)
mapping = mmap.mmap(descriptor, 3)
mapping[:] = b"old"
print(flush=True)
input()
mapping[:] = b"new"
print(flush=True)
sys.stdin.read()
"""


def try_upgrade(root: str, binary: str) -> bool:
    result = run_rollfs("upgrade", "node", root, "--binary", binary, check=False)
    print(result.stdout + result.stderr, end="")
    assert result.returncode == 0 or "keeps serving" in result.stderr, "the daemon has ended"
    return result.returncode == 0


def try_downgrades(root: str) -> bool:
    assert try_upgrade(root, BINARY), "the same binary has refused the state"
    return any(try_upgrade(root, os.environ[release]) for release in RELEASES)


def evict_node(cluster: ControlledCluster) -> None:
    run_rollfs("node", "evict", cluster.get_path(0), "node-1")
    cluster.control_node(1, "reconnect-disk")
    time.sleep(3)
    cluster.wait_until_healthy()


def run_scenario() -> int:
    with ControlledCluster(3, arguments=["--format", "1"]) as cluster:
        root = cluster.get_path(1)
        run_rollfs("upgrade", "rollback", root)
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        with subprocess.Popen(["flock", f"{root}/lock", "sh", "-c", "echo; cat"], **pipes) as job:
            job.stdout.readline()
            subprocess.run(["sync", root, f"{root}/lock"], check=True)
            cluster.control_node(1, "disconnect-disk")
            evict_node(cluster)
            if try_downgrades(root):
                print("expected a refusal while the holder of a lost lock runs")
                return 1

        with subprocess.Popen([sys.executable, "-c", WRITER, f"{root}/frame"], **pipes) as job:
            job.stdout.readline()
            cluster.control_node(1, "disconnect-disk")
            job.stdin.write(b"\n")
            job.stdout.readline()
            evict_node(cluster)
        assert read_file(cluster.get_path(0, "frame")) == b"old", "the store was not lost"
        if try_downgrades(root):
            print("expected a refusal while a lost store is unreported")
            return 1

        subprocess.run(["sync", f"{root}/frame"], check=False)
        return int(not all(try_upgrade(root, os.environ[release]) for release in RELEASES))


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
