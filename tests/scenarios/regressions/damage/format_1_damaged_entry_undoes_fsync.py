"""On disk format 1, two damaged copies of the last log entry undo no fsynced write silently."""

from disk_image import (
    BLOCK_SIZE,
    RING_OFFSET,
    SECTOR_SIZE,
    access_image,
    crash_all_nodes_at_exit,
    flip_bit,
)
from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, write_file


def read_ring_sectors(cluster: Cluster) -> set[tuple[int, bytes]]:
    ring = access_image(cluster, RING_OFFSET, MIB - BLOCK_SIZE)
    return {
        (RING_OFFSET + position, ring[position : position + SECTOR_SIZE])
        for position in range(0, len(ring), SECTOR_SIZE)
    }


def main() -> int:
    with Cluster(1, arguments=("--format", 1)) as cluster:
        path = cluster.get_path(0, "ledger")
        write_file(path, b"old")
        with crash_all_nodes_at_exit(cluster):
            old_sectors = read_ring_sectors(cluster)
            write_file(path, b"new", "r+b")
        for offset, _ in read_ring_sectors(cluster) - old_sectors:
            flip_bit(cluster, offset + 100)
        if cluster.control_node(0, "start", check=False).returncode != 0:
            return 0
        actual = read_file(path)
    print(f"content: expected=b'new' or a refused mount, {actual=}")
    return int(actual != b"new")


if __name__ == "__main__":
    exit_with_verdict(main)
