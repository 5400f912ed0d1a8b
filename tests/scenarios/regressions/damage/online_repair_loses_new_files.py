"""`scrub --repair` of a directory's index keeps the files that other nodes create meanwhile.

Nodes 1 and 2 create and fsync files in one directory, whose index they have cached. The index
record is zeroed on the disk, and node 0 repairs it. Every file whose creation has succeeded must
then exist. --control stops the writers before the repair.
"""

import contextlib
import itertools
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from disk_image import CHECKPOINT_TIMEOUT, SECTOR_SIZE, Layout, access_image
from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file

INDEX_TYPE, ATTEMPT_COUNT = 9, 5


def create_files(directory: str, prefix: int, stop: threading.Event) -> list[str]:
    """Returns the names of the fsynced files. Each has its name as its content."""
    names = []
    for index in itertools.count():
        if stop.wait(0.02):
            break
        name = f"{prefix}-{index}"
        with contextlib.suppress(OSError):
            write_file(f"{directory}/{name}", name.encode())
            names.append(name)
    return names


def count_lost_files() -> int | None:
    """Returns None if a writer has rewritten the index, so that it needed no repair."""
    with Cluster(3, "128M") as cluster, ThreadPoolExecutor() as executor:
        root = cluster.get_path(0)
        os.mkdir(f"{root}/spool")
        offset = Layout(cluster).get_record_offset(os.stat(f"{root}/spool").st_ino + 1)
        stop = threading.Event()
        writers = [
            executor.submit(create_files, cluster.get_path(node, "spool"), node, stop)
            for node in (1, 2)
        ]
        try:
            time.sleep(CHECKPOINT_TIMEOUT + 1)
            assert access_image(cluster, offset + 4, 1)[0] == INDEX_TYPE
            access_image(cluster, offset, data=bytes(SECTOR_SIZE))
            if "--control" in sys.argv:
                stop.set()
                time.sleep(CHECKPOINT_TIMEOUT)
            scrub = run_rollfs("scrub", "start", root, "--repair", "--wait", check=False)
        finally:
            stop.set()
        expected = {name for writer in writers for name in writer.result()}
        print(f"scrub exited with {scrub.returncode}: {scrub.stdout}", end="")
        if "repairs" not in scrub.stdout:
            return None
        actual = {path.read_text() for path in Path(root).rglob("*") if path.is_file()}
        print(f"health={(cluster.get_status(0) or {}).get('health')}")
    print(f"of {len(expected)} fsynced files, no path has: {sorted(expected - actual)}")
    return len(expected - actual)


def main() -> int:
    for _ in range(ATTEMPT_COUNT):
        if (lost_count := count_lost_files()) is not None:
            return int(lost_count > 0)
    return 2


if __name__ == "__main__":
    exit_with_verdict(main)
