"""The death of a node leaves all or nothing of a write of 64 MiB."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import MIB, ControlledCluster, exit_with_verdict, read_file, write_file

SIZE = 64 * MIB


def main() -> int:
    with ControlledCluster(3, arguments=["--disk-latency", "50ms"]) as cluster:
        write_file(cluster.get_path(0, "table"), b"")
        descriptor = os.open(cluster.get_path(1, "table"), os.O_WRONLY)
        with ThreadPoolExecutor(1) as executor:
            executor.submit(os.write, descriptor, b"x" * SIZE)
            time.sleep(1.5)
            cluster.control_node(1, "kill")
        actual = len(read_file(cluster.get_path(0, "table")))
        os.closerange(descriptor, descriptor + 1)  # Ignores the error of the dead mount.
    print(f"size: expected=0 or {SIZE} {actual=}")
    return int(actual not in (0, SIZE))


if __name__ == "__main__":
    exit_with_verdict(main)
