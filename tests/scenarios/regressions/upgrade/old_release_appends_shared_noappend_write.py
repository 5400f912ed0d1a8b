"""The live upgrade from release 1.3.1 appends no io_uring write with RWF_NOAPPEND to a shared file.

Node 0 overwrites one block in a loop while it is upgraded, and node 1 only keeps a descriptor.
--control starts the cluster on the binary under test.
"""

import ctypes
import os
import subprocess
import sys

from fault_cluster import BINARY, KIB, Cluster, exit_with_verdict, write_file
from io_uring import IORING_OP_WRITE, Ring
from releases import PREVIOUS_BINARY

BLOCK_SIZE, FILE_SIZE = 4 * KIB, 64 * KIB
RWF_NOAPPEND = 0x20


def main() -> int:
    binary = BINARY if "--control" in sys.argv else PREVIOUS_BINARY
    with Cluster(2, arguments=["--binary", binary]) as cluster:
        write_file(cluster.get_path(0, "file"), bytes(FILE_SIZE))
        command = [BINARY, "upgrade", "node", cluster.get_path(0), "--binary", BINARY]
        ring, block, results = Ring(), ctypes.create_string_buffer(BLOCK_SIZE), set()
        with (
            open(cluster.get_path(1, "file"), "rb"),
            open(cluster.get_path(0, "file"), "ab") as file,
            subprocess.Popen(command) as upgrade,
        ):
            fields = (file.fileno(), BLOCK_SIZE, ctypes.addressof(block), BLOCK_SIZE, RWF_NOAPPEND)
            while upgrade.poll() is None:
                ring.submit_entry(IORING_OP_WRITE, 0, *fields)
                results.add(ring.wait_for_result())
        size = os.stat(cluster.get_path(1, "file")).st_size
    if upgrade.returncode != 0 or BLOCK_SIZE not in results:
        return 2
    print(f"size: expected={FILE_SIZE} actual={size}")
    return int(size != FILE_SIZE)


if __name__ == "__main__":
    exit_with_verdict(main)
