"""`fsck --repair` keeps the modification time of a shared directory.

If a job has just created a file in a shared directory, the repair rebuilds that directory for its
pending name. It keeps the time in the index, from the start of the sharing, and drops the times
record. --control recovers the volume by a mount, without the repair.
"""

import contextlib
import os
import signal
import sys
import time

from fault_cluster import (
    Cluster,
    exit_with_verdict,
    get_time,
    read_file,
    run_rollfs,
    write_file,
)

IS_CONTROL = "--control" in sys.argv


def create_file(cluster: Cluster, node: int, name: str) -> int:
    return os.open(cluster.get_path(node, f"work/{name}"), os.O_RDWR | os.O_CREAT | os.O_EXCL)


def create_scratch_files(cluster: Cluster, duration: float) -> None:
    deadline = get_time() + duration
    while get_time() < deadline:
        for node in range(2):
            name = f"scratch-{time.time_ns()}"
            descriptor = create_file(cluster, node, name)
            os.unlink(cluster.get_path(node, f"work/{name}"))
            os.close(descriptor)


def run_scenario() -> int:
    with Cluster(2) as cluster:
        process_groups = [os.getpgid(status["pid"]) for status in cluster.wait_until_healthy()]
        os.mkdir(cluster.get_path(0, "work"))
        create_scratch_files(cluster, 10)
        earliest_time = time.time()
        write_file(cluster.get_path(0, "work/frame"), b"pixels")
        create_scratch_files(cluster, 1)
        descriptors = [create_file(cluster, 1, "orphan")]
        os.unlink(cluster.get_path(1, "work/orphan"))
        descriptors.append(create_file(cluster, 1, "pending"))
        os.fsync(descriptors[0])
        for process_group in process_groups:  # Leaves the state of a copy of the mounted disk.
            os.killpg(process_group, signal.SIGKILL)
        for descriptor in descriptors:
            with contextlib.suppress(OSError):
                os.close(descriptor)
        time.sleep(1)
        if not IS_CONTROL:
            url = read_file(f"{cluster.directory}/logs/disk.log").split()[2].decode()
            print(run_rollfs("fsck", url, "--repair").stdout, end="")
        cluster.control_node(0, "start")
        assert "frame" in os.listdir(cluster.get_path(0, "work"))
        difference = os.stat(cluster.get_path(0, "work")).st_mtime - earliest_time
    print(
        "expected a directory time of at least 0 s after the create of 'frame', "
        f"actual {difference:.1f} s"
    )
    return 1 if difference < -1 else 0


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
