"""An overwrite of an unlinked file does not change its st_blocks. --control keeps the link."""

import os
import sys

from fault_cluster import MIB, Cluster, exit_with_verdict

IS_CONTROL = "--control" in sys.argv


def main() -> int:
    with Cluster(1) as cluster, open(cluster.get_path(0, "scratch"), "w+b", buffering=0) as file:
        if not IS_CONTROL:
            os.unlink(file.name)
        file.write(b"a" * MIB)
        os.fsync(file.fileno())
        os.pwrite(file.fileno(), b"b" * MIB, 0)
        allocated_size = os.fstat(file.fileno()).st_blocks * 512
    print(f"expected {MIB} allocated bytes, actual {allocated_size}")
    return int(allocated_size != MIB)


if __name__ == "__main__":
    exit_with_verdict(main)
