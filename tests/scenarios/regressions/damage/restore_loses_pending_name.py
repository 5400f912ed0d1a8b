"""The restore of an undamaged copy with few free inodes keeps a pending name.
--control leaves enough free inodes for a second copy of the directory's buckets.
"""

import contextlib
import json
import os
import signal
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs

IS_CONTROL = "--control" in sys.argv


def kill_nodes(process_groups: list[int], descriptors: list[int]) -> None:
    """Leaves the device in the state of a copy of the mounted volume."""
    for process_group in process_groups:
        os.killpg(process_group, signal.SIGKILL)
    for descriptor in descriptors:
        with contextlib.suppress(OSError):
            os.close(descriptor)
    time.sleep(1)


def create_file(cluster: Cluster, node: int, name: str) -> int:
    return os.open(cluster.get_path(node, f"work/{name}"), os.O_RDWR | os.O_CREAT | os.O_EXCL)


def create_scratch_files(cluster: Cluster) -> None:
    """Shares `work`, and makes each node keep the name of its next file there pending."""
    for index in range(200):
        descriptor = create_file(cluster, index % 2, f"scratch-{index}")
        os.unlink(cluster.get_path(index % 2, f"work/scratch-{index}"))
        os.close(descriptor)


def get_disk_url(cluster: Cluster) -> str:
    return str(read_file(f"{cluster.directory}/logs/disk.log").split()[2].decode())


def run_scenario() -> int:
    with Cluster(2, "256M", ["--disk-latency", "0us"]) as cluster:
        process_groups = [os.getpgid(status["pid"]) for status in cluster.wait_until_healthy()]
        root = cluster.get_path(0)
        os.mkdir(f"{root}/work")
        file_count = 0
        while os.statvfs(root).f_ffree > (3000 if IS_CONTROL else 500):
            for _ in range(50):
                os.mknod(f"{root}/work/{file_count:_>200}")
                file_count += 1
        create_scratch_files(cluster)
        descriptors = [create_file(cluster, 1, "orphan")]
        os.unlink(cluster.get_path(1, "work/orphan"))
        descriptors.append(os.open(cluster.get_path(1, "work"), os.O_RDONLY))
        descriptors.append(create_file(cluster, 1, "pending"))
        os.fsync(descriptors[1])
        kill_nodes(process_groups, descriptors)

        check = json.loads(run_rollfs("fsck", get_disk_url(cluster), "--json").stdout)
        assert check["file_count"] == file_count + 1, f"the copy lacks a file: {check}"
        repair = run_rollfs("fsck", get_disk_url(cluster), "--repair", check=False)
        print(repair.stdout, end="")
        cluster.control_node(0, "start")
        actual = (repair.returncode, "pending" in os.listdir(f"{root}/work"))
    print(f"expected (repair status, has the name) of (0, True), actual {actual}")
    return 0 if actual == (0, True) else 1


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
