"""A node that joins while metadata moves to spare space does not get that space as its slot table.

A converted volume has 8 slots and 7 nodes. Path failovers of one node move the inodes of some
fsynced files, until the padding of the spare space is used up. During the next move, which a short
pause of another node prolongs, an eighth node mounts. It then creates files. No held write is ever
executed. --control mounts the eighth node before that move.
"""

import contextlib
import os
import subprocess
import sys
import time
from collections.abc import Iterable

from disk_image import SECTOR_SIZE, access_image, get_disk_url
from fault_cluster import (
    BINARY,
    KIB,
    ControlledCluster,
    exit_with_verdict,
    get_time,
    read_file,
    run_rollfs,
    write_file,
)
from releases import FORMAT_1_ARGUMENTS, convert_offline
from uncommitted_changes import start_call

NODE_COUNT, FILE_COUNT = 7, 90
PADDING_BEGIN, PADDING_END = 1036 * KIB, 2044 * KIB
JOIN_TIMEOUT = 4


def count_free_padding_sectors(cluster: ControlledCluster) -> int:
    content = access_image(cluster, PADDING_BEGIN, PADDING_END - PADDING_BEGIN)
    return (len(content) - len(content.rstrip(b"\0"))) // SECTOR_SIZE


def move_inodes(cluster: ControlledCluster, writer: int, names: Iterable[str]) -> None:
    """The next checkpoint of `writer` writes these inodes home, and its write is repeated."""
    for name in names:
        os.utime(cluster.get_path(writer, name))
    cluster.inject_fault("hold-write", "--node", writer)
    time.sleep(1.3)


def fill_padding(cluster: ControlledCluster, writer: int) -> bool:
    """Returns True once the inodes of FILE_COUNT files no longer fit into the padding."""
    os.mkdir(cluster.get_path(writer, "filler"))
    names = [f"filler/{index}" for index in range(5000)]
    for name in names:
        os.mknod(cluster.get_path(writer, name))
    time.sleep(2)
    while names and (free_count := count_free_padding_sectors(cluster)) >= FILE_COUNT // 2:
        count = min(100, free_count // 2)
        move_inodes(cluster, writer, names[:count])
        del names[:count]
    return bool(names)


def start_mount(cluster: ControlledCluster, mountpoint: str) -> subprocess.Popen:
    """Returns when the node is admitted, or after JOIN_TIMEOUT."""
    command = [
        BINARY,
        "mount",
        get_disk_url(cluster),
        mountpoint,
        "--foreground",
        "-o",
        "name=last",
    ]
    daemon = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    deadline = get_time() + JOIN_TIMEOUT
    while get_time() < deadline:
        if any(b"(last)" in read_file(f"{cluster.directory}/logs/node-{n}.log") for n in (0, 1)):
            break
        time.sleep(0.05)
    return daemon


def main() -> int:
    with ControlledCluster(NODE_COUNT, arguments=FORMAT_1_ARGUMENTS) as cluster:
        convert_offline(cluster)
        statuses = cluster.wait_until_healthy()
        writer, paused, checker = [
            node for node, status in enumerate(statuses) if not status["is_coordinator"]
        ][-3:]
        os.mkdir(cluster.get_path(writer, "files"))
        names = [f"files/{index}" for index in range(FILE_COUNT)]
        for name in names:
            write_file(cluster.get_path(writer, name), b"data")
        if not fill_padding(cluster, writer):
            return 2
        os.mkdir(mountpoint := f"{cluster.directory}/last")
        is_control = "--control" in sys.argv
        daemon = start_mount(cluster, mountpoint) if is_control else None
        cluster.control_node(paused, "pause")
        move_inodes(cluster, writer, names)
        daemon = daemon or start_mount(cluster, mountpoint)
        cluster.control_node(paused, "resume")
        time.sleep(3)
        with contextlib.suppress(OSError):
            start_call(write_file, f"{mountpoint}/new", b"new").result(10)
        time.sleep(2)
        if is_control:  # Without a slot table as spare space, the move waits.
            run_rollfs("node", "end-quarantine", cluster.get_path(checker))
        daemon.terminate()
        daemon.wait(70)
        errors = []
        for name in names:
            try:
                assert read_file(cluster.get_path(checker, name)) == b"data"
            except OSError as error:
                errors.append(f"{name}: {error.strerror}")
    print("fsck:", " ".join(cluster.fsck_result.stdout.split())[:400])
    print(f"unreadable fsynced files: expected=[] actual={errors}")
    return int(bool(errors))


if __name__ == "__main__":
    exit_with_verdict(main)
