"""A store is kept or raises SIGBUS on a full volume whose repair has left blocks with two owners.

The mapped file shares no block. --control omits the damage.
"""

import contextlib
import mmap
import multiprocessing
import sys

from disk_image import Layout, access_image, get_disk_url
from fault_cluster import KIB, MIB, Cluster, exit_with_verdict, read_file, run_rollfs, write_file
from releases import FORMAT_1_ARGUMENTS, convert_offline

FILE_SIZE = MIB
SLOT_HEADER_OFFSET = 1032 * KIB  # With 8 slots.


def store_data(path: str) -> None:
    with (
        contextlib.suppress(OSError),
        open(path, "r+b") as file,
        mmap.mmap(file.fileno(), 0) as mapping,
    ):
        mapping[:] = b"n" * FILE_SIZE


def main() -> int:
    # Format 2 detects the stale bitmaps, and so gives no block two owners.
    with Cluster(1, "256M", FORMAT_1_ARGUMENTS) as cluster:
        path = cluster.get_path(0, "mapped")
        write_file(path, b"o" * FILE_SIZE)
        for name in ("first", "second"):
            write_file(cluster.get_path(0, name), b"")
        cluster.control_node(0, "stop")
        layout = Layout(cluster)
        bitmaps = {
            offset: access_image(cluster, offset, layout.header_and_bitmaps_size)
            for offset in layout.group_offsets
        }
        # The usage in the slot headers would expose the stale groups.
        bitmaps[SLOT_HEADER_OFFSET] = access_image(cluster, SLOT_HEADER_OFFSET, 4 * KIB)
        cluster.control_node(0, "start")
        write_file(cluster.get_path(0, "first"), b"1" * 8 * MIB)
        cluster.control_node(0, "stop")
        if "--control" not in sys.argv:
            for offset, data in bitmaps.items():
                access_image(cluster, offset, data=data)
        cluster.control_node(0, "start")
        with contextlib.suppress(OSError):  # ENOSPC ends the loop.
            while True:
                write_file(cluster.get_path(0, "second"), b"2" * 256 * KIB, "ab")
        cluster.control_node(0, "stop")
        report = run_rollfs("fsck", get_disk_url(cluster), "--repair", check=False)
        assert "--control" in sys.argv or "not repaired" in report.stdout, report.stdout
        convert_offline(cluster)
        writer = multiprocessing.get_context("fork").Process(target=store_data, args=(path,))
        writer.start()
        writer.join(60)
        lost_size = read_file(path).count(b"o")
    print(f"expected SIGBUS or lost_size=0, actual exitcode={writer.exitcode} {lost_size=}")
    return int(writer.exitcode == 0 and lost_size > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
