"""After a power loss, replay maps a recycled block into a file whose pages end with their own
CRC32C.

Each node overwrites the pages of its own file. A page has 4,092 bytes and their CRC32C. The disk
and all nodes lose power during one more write per node. After the replay, each page must have its
fsynced or its new content (B1, B5, ATOM-1). In the control, the pages end with a CRC-32 of zlib
instead.
"""

import contextlib
import multiprocessing
import os
import sys
import time
import zlib
from multiprocessing.synchronize import Barrier

from fault_cluster import Cluster, exit_with_verdict, read_file

IS_CONTROL = "--control" in sys.argv
NODE_COUNT = 16
ROUND_COUNT = 4
PAGE_SIZE = 4096
PAGE_COUNT = 8
SYNCED_VERSION = 3
TIMEOUT = 60


def compute_crc32c(data: bytes) -> int:
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82F63B78 if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


def make_page(index: int, version: int) -> bytes:
    payload = f"page {index} version {version}".encode().ljust(PAGE_SIZE - 4)
    return payload + (zlib.crc32 if IS_CONTROL else compute_crc32c)(payload).to_bytes(4, "little")


PAGES = [
    [make_page(index, version) for index in range(PAGE_COUNT)]
    for version in range(SYNCED_VERSION + 2)
]


def write_pages(path: str, barrier: Barrier) -> None:
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    for version in range(SYNCED_VERSION + 1):
        for index, page in enumerate(PAGES[version]):
            os.pwrite(descriptor, page, index * PAGE_SIZE)
    os.fsync(descriptor)
    barrier.wait(TIMEOUT)
    barrier.wait(TIMEOUT)  # The disk is paused now.
    with contextlib.suppress(OSError):
        os.pwrite(descriptor, PAGES[SYNCED_VERSION + 1][0], 0)


def list_wrong_pages() -> list[str]:
    with Cluster(NODE_COUNT, "8G") as cluster:
        barrier = multiprocessing.Barrier(NODE_COUNT + 1)
        for node in range(NODE_COUNT):
            multiprocessing.Process(
                target=write_pages,
                daemon=True,
                args=(cluster.get_path(node, f"file{node}"), barrier),
            ).start()
        barrier.wait(TIMEOUT)
        time.sleep(1.5)
        cluster.inject_fault("pause-disk", "--duration", "60s")
        barrier.wait(TIMEOUT)
        time.sleep(0.5)
        for node in range(NODE_COUNT):
            cluster.control_node(node, "kill")
        cluster.inject_fault("power-cycle-disk")
        cluster.inject_fault("heal")
        cluster.control_node(0, "start")
        pages = {
            node: read_file(cluster.get_path(0, f"file{node}"))[:PAGE_SIZE]
            for node in range(NODE_COUNT)
        }
    return [
        f"file{node}: {page[:16]}"
        for node, page in pages.items()
        if page not in (PAGES[SYNCED_VERSION][0], PAGES[SYNCED_VERSION + 1][0])
    ]


def run_test() -> int:
    for round_index in range(ROUND_COUNT):  # noqa: B007
        if wrong_pages := list_wrong_pages():
            break
    print(
        f"round {round_index}: expected page 0 version {SYNCED_VERSION} or {SYNCED_VERSION + 1} at "
        "offset 0 "
        f"of {NODE_COUNT} files, actual {wrong_pages or 'as expected'}"
    )
    return 1 if wrong_pages else 0


if __name__ == "__main__":
    exit_with_verdict(run_test)
