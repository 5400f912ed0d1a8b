"""On format 1, a node can allocate after a disk pause that overlaps the failure of another node.

Node 1 writes, and is paused at a moment at which its slot header is at home, but its group header
only in its log. Node 0 has allocated nothing since its mount. It writes to a file, and the disk
pauses for 21 s. --control omits the disk pause.
"""

import contextlib
import multiprocessing
import os
import signal
import struct
import subprocess
import sys
import time

from disk_image import SECTOR_SIZE, Layout, access_image
from fault_cluster import KIB, MIB, ControlledCluster, exit_with_verdict, get_time, write_file
from uncommitted_changes import get_error, start_call

SLOT_HEADER_OFFSET, SLOT_COUNT, PAYLOAD_OFFSET = 1032 * KIB, 8, 32
BLOCK_SUMMARY_OFFSET = 16


def write_data(path: str) -> None:
    with contextlib.suppress(OSError), open(path, "wb", buffering=0) as file:
        while True:
            for _ in range(600):
                file.write(b"x" * MIB)
                time.sleep(0.003)
            file.truncate(0)
            file.seek(0)


def count_uncovered_blocks(cluster: ControlledCluster, layout: Layout) -> int:
    """Returns the used blocks of the slot headers less the allocated ones of the group headers."""
    blocks_per_group = int.from_bytes(access_image(cluster, 136, 8), "little")
    count = 0
    for slot in range(SLOT_COUNT):
        offset = SLOT_HEADER_OFFSET + slot * SECTOR_SIZE + PAYLOAD_OFFSET
        count += struct.unpack("<q", access_image(cluster, offset, 8))[0]
    for offset in layout.group_offsets:
        header = access_image(cluster, offset + PAYLOAD_OFFSET, 32)
        count -= blocks_per_group - struct.unpack_from("<Q", header, BLOCK_SUMMARY_OFFSET)[0]
    return count


def pause_writer(cluster: ControlledCluster, process_group: int) -> None:
    layout, deadline = Layout(cluster), get_time() + 25
    while get_time() < deadline:
        if count_uncovered_blocks(cluster, layout) > 0:
            os.killpg(process_group, signal.SIGSTOP)
            time.sleep(0.1)
            if count_uncovered_blocks(cluster, layout) > 0:
                return
            os.killpg(process_group, signal.SIGCONT)
    raise RuntimeError("the group headers have always covered the slot headers")


def main() -> int:
    with ControlledCluster(3, "1G", ("--format", 1)) as cluster:
        cluster.control_node(1, "stop")
        cluster.control_node(1, "start", "-o", "master=never")  # So that node 0 needs no answer.
        write_file(cluster.get_path(1, "first"), b"")
        write_file(cluster.get_path(1, "large"), b"")
        cluster.control_node(0, "stop")
        cluster.control_node(0, "start")
        descriptor = os.open(cluster.get_path(0, "first"), os.O_RDWR)
        os.fchmod(descriptor, 0o600)  # Takes the lock of the inode.
        process_group = os.getpgid(cluster.wait_until_healthy()[1]["pid"])
        writer = multiprocessing.Process(target=write_data, args=[cluster.get_path(1, "large")])
        writer.start()
        try:
            pause_writer(cluster, process_group)
            call = start_call(get_error, os.pwrite, descriptor, b"data" * KIB, 0)
            if "--control" not in sys.argv:
                cluster.inject_fault("pause-disk", "--duration", "21s")
            errors = [call.result(100)]
        finally:
            writer.kill()
            os.killpg(process_group, signal.SIGCONT)
        writer.join()
        cluster.wait_until_healthy()
        errors.append(get_error(write_file, cluster.get_path(0, "later"), b"data" * MIB))
        get_error(os.close, descriptor)
        subprocess.call(["grep", "-m1", "allocated blocks", f"{cluster.directory}/logs/node-0.log"])
    print(f"errors of a write in the pause and of one after it: expected none, actual {errors}")
    print(f"exit status of fsck: {cluster.fsck_result.returncode}")
    return int(any(errors))


if __name__ == "__main__":
    exit_with_verdict(main)
