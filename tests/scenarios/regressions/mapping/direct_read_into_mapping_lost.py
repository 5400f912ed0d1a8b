"""An O_DIRECT read from a local disk into a shared mapping keeps its data, or msync fails.

Another node polls the target with stat. /var/tmp must be on a local disk.
--control omits O_DIRECT.
"""

import mmap
import multiprocessing
import os
import sys
import time

from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, write_file

IS_CONTROL = "--control" in sys.argv
SIZE, READ_COUNT = MIB // 2, 250


def poll_file(path: str) -> None:
    while True:
        os.stat(path)
        time.sleep(0.002)


def count_lost_reads(
    source_path: str, source_flags: int, target_path: str, remote_path: str
) -> int:
    """Counts the reads that succeed, as does their fsync, but whose data is not in the target."""
    write_file(source_path, b"".join(bytes([index + 1]) * SIZE for index in range(READ_COUNT)))
    write_file(target_path, bytes(SIZE))
    poller = multiprocessing.Process(target=poll_file, args=(remote_path,), daemon=True)
    poller.start()
    source, loss_count = os.open(source_path, source_flags), 0
    try:
        with open(target_path, "r+b") as target, mmap.mmap(target.fileno(), SIZE) as mapping:
            for index in range(READ_COUNT):
                try:
                    byte_count = os.preadv(source, [mapping], index * SIZE)
                    mapping.flush()
                    os.fsync(target.fileno())
                except OSError:
                    continue
                loss_count += read_file(remote_path)[:byte_count] != bytes([index + 1]) * byte_count
    finally:
        poller.kill()
        os.close(source)
    return loss_count


def run_test() -> int:
    source_path = f"/var/tmp/rollfs-direct-source-{os.getpid()}"
    with Cluster(2) as cluster:
        try:
            loss_count = count_lost_reads(
                source_path,
                os.O_RDONLY | (0 if IS_CONTROL else os.O_DIRECT),
                cluster.get_path(0, "target"),
                cluster.get_path(1, "target"),
            )
        finally:
            os.unlink(source_path)
    print(f"lost reads of {READ_COUNT}: expected 0, actual {loss_count}")
    return int(loss_count > 0)


if __name__ == "__main__":
    exit_with_verdict(run_test)
