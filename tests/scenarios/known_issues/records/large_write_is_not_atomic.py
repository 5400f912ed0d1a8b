"""A read on another node returns all or nothing of a write of 8 MiB."""

import os
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import MIB, Cluster, exit_with_verdict, get_time, write_file

SIZE, DURATION = 8 * MIB, 20


def main() -> int:
    with Cluster(2) as cluster, ThreadPoolExecutor(1) as executor:
        write_file(cluster.get_path(0, "table"), bytes(SIZE))
        deadline, version, is_mixed = get_time() + DURATION, 0, False
        with open(cluster.get_path(1, "table"), "rb") as file:
            while not is_mixed and get_time() < deadline:
                version = (version + 1) % 256
                data = bytes([version]) * SIZE
                writer = executor.submit(write_file, cluster.get_path(0, "table"), data, "r+b")
                while not writer.done():
                    content = os.pread(file.fileno(), SIZE, 0)
                    is_mixed |= content[0] != content[-1]
                writer.result()
    print(f"one read has bytes of two writes: expected=False actual={is_mixed}")
    return int(is_mixed)


if __name__ == "__main__":
    exit_with_verdict(main)
