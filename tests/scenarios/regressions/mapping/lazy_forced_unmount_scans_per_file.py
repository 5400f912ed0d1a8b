"""After `umount --force --lazy`, the daemon does not scan /proc once per mapped file.

Such scans read the job's list of mappings FILE_COUNT times, which /proc/PID/io of the daemon shows.
--control omits --lazy.
"""

import contextlib
import os
import time
from multiprocessing.connection import Connection
from pathlib import Path

from fault_cluster import ControlledCluster, exit_with_verdict, get_time, read_file
from regressions.mapping.exit_hides_lost_stores import start_process
from regressions.mapping.lmdb_lazy_forced_unmount_loses_commit import UNMOUNT_FLAGS
from shared_mapping import libc, map_file

FILE_COUNT, MAPPINGS_PER_FILE, DATA, TIMEOUT = 100, 300, b"x", 120


def map_files(paths: list[str], connection: Connection) -> None:

    for path in paths:
        descriptor = os.open(path, os.O_RDWR)
        assert map_file(descriptor, len(DATA)).raw == DATA, f"{path} does not contain {DATA=}"
    # These mappings outweigh those of all other processes.
    descriptor = os.memfd_create("padding".ljust(200, "-"))
    for _ in range(FILE_COUNT * MAPPINGS_PER_FILE):
        map_file(descriptor, len(DATA))
    connection.send("loaded")
    connection.recv()


def get_read_size(process_id: int) -> int:
    return int(read_file(f"/proc/{process_id}/io").split()[1])


def main() -> int:
    with ControlledCluster(2) as cluster:
        paths = [cluster.get_path(1, f"frame{index}") for index in range(FILE_COUNT)]
        for path in paths:
            Path(path).write_bytes(DATA)
        job, _ = start_process(map_files, paths)
        max_size = FILE_COUNT * len(read_file(f"/proc/{job.pid}/maps")) // 2
        daemon_id = cluster.get_status(1)["pid"]
        initial_size, size = get_read_size(daemon_id), 0
        libc.umount2(cluster.get_path(1).encode(), UNMOUNT_FLAGS)
        deadline = get_time() + TIMEOUT
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The daemon has exited.
            while size < max_size:
                assert get_time() < deadline, f"the daemon still runs after {TIMEOUT=} s"
                size = get_read_size(daemon_id) - initial_size
                time.sleep(0.01)
        job.kill()
        job.join()
    print(f"bytes read by the daemon: expected<{max_size} actual={size}")
    return int(size >= max_size)


if __name__ == "__main__":
    exit_with_verdict(main)
