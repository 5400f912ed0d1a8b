"""A killed caller outside the daemon's PID namespace exits only when its call has ended."""

import subprocess
import time
from pathlib import Path

from fault_cluster import Cluster, exit_with_verdict, write_file
from pid_namespace import mount_node


def kill_waiting_reader() -> list[int | None]:
    with Cluster(1) as cluster, mount_node(cluster, is_traced=False) as mountpoint:
        write_file(cluster.get_path(0, "file"), b"data")
        cluster.inject_fault("pause-disk", "--duration", "8s")
        reader = subprocess.Popen(["cat", f"{mountpoint}/file"])
        while "fuse" not in Path(f"/proc/{reader.pid}/stack").read_text():
            assert reader.poll() is None, "the reader has finished during the pause"
            time.sleep(0.05)
        time.sleep(1)
        reader.kill()
        time.sleep(1.5)
        statuses = [reader.poll(), reader.wait(100)]
    return statuses


def main() -> int:
    statuses = kill_waiting_reader()
    print(f"exit status during and after the pause: expected [None, -9], actual {statuses}")
    return int(statuses != [None, -9])


if __name__ == "__main__":
    exit_with_verdict(main)
