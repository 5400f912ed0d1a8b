"""`fsck --repair` uses no withheld block, so a late write of an evicted node stays harmless.

A node loses the disk while the array holds its write. The cluster evicts it, replays its log and
withholds its pool. The other node unmounts, and `fsck --repair` rebuilds a directory whose index is
damaged, which loses nothing. The array then executes the write. --control does that before the
repair.
"""

import errno
import os
import subprocess
import sys
import time

from disk_image import CHUNK_SIZE, Layout, access_image, flip_bit, get_disk_url
from fault_cluster import MIB, Cluster, exit_with_verdict, run_rollfs, write_file

INDEX_RECORD_OFFSET = 112  # In the sector of a directory's inode.
LATE_DATA = b"late" * 1024
NAMES = [f"{index:03}".ljust(200, "n") for index in range(100)]


def count_names(cluster: Cluster, node: int) -> int | str:
    try:
        return len(os.listdir(cluster.get_path(node, "shot")))
    except OSError as error:
        return errno.errorcode[error.errno]


def release_late_data(cluster: Cluster) -> bool:
    """Returns whether LATE_DATA has reached the disk."""
    cluster.inject_fault("release-writes")
    starts = range(0, 64 * MIB, CHUNK_SIZE)
    return any(LATE_DATA in access_image(cluster, start, CHUNK_SIZE) for start in starts)


def main() -> int:
    with Cluster(2, "64M") as cluster:
        for node in (0, 1):
            write_file(cluster.get_path(node, f"probe-{node}"), b"probe")
        # The repair allocates the lowest free blocks.
        victim, survivor = sorted(
            (0, 1), key=lambda node: os.stat(cluster.get_path(node, f"probe-{node}")).st_ino
        )
        os.mkdir(cluster.get_path(survivor, "shot"))
        for name in NAMES:
            write_file(cluster.get_path(survivor, f"shot/{name}"), b"")
        directory = os.stat(cluster.get_path(survivor, "shot")).st_ino
        time.sleep(3)
        cluster.inject_fault("hold-write", "--node", victim, "--disconnect")
        source, target = f"{cluster.directory}/source", cluster.get_path(victim, f"probe-{victim}")
        write_file(source, LATE_DATA)
        command = ["dd", f"if={source}", f"of={target}", "bs=1M", "conv=notrunc"]
        job = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        time.sleep(1)
        cluster.control_node(victim, "kill")
        job.wait()
        while not (
            (status := cluster.get_status(survivor))
            and len(status["members"]) == 1
            and not status["recoveries"]
        ):
            time.sleep(0.2)
        print("withheld ranges after the recovery:", status["withheld_range_count"])
        cluster.control_node(survivor, "stop")
        layout = Layout(cluster)
        field = access_image(cluster, layout.get_record_offset(directory) + INDEX_RECORD_OFFSET, 8)
        flip_bit(cluster, layout.get_record_offset(int.from_bytes(field, "little")) + 60)
        if "--control" in sys.argv and not release_late_data(cluster):
            return 2
        print(run_rollfs("fsck", get_disk_url(cluster), "--repair").stdout.splitlines()[-1])
        if "--control" not in sys.argv and not release_late_data(cluster):
            return 2
        cluster.control_node(survivor, "start")
        actual = count_names(cluster, survivor)
    print(f"names in the repaired directory: expected={len(NAMES)} actual={actual}")
    return int(actual != len(NAMES))


if __name__ == "__main__":
    exit_with_verdict(main)
