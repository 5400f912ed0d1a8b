"""An io_uring write at a former end of the file goes to its offset after a remote append."""

import ctypes
import time

from fault_cluster import Cluster, exit_with_verdict, read_file, write_file
from io_uring import IORING_OP_WRITE, Ring
from regressions.sizes.uninspectable_noappend_appends import RWF_NOAPPEND


def write_at_former_end(cluster: Cluster, mode: str) -> tuple[int, bytes]:
    with open(cluster.get_path(0, mode), mode, buffering=0) as file:
        offset = file.write(b"header,")
        write_file(cluster.get_path(1, mode), b"old body", "ab")
        time.sleep(1)  # The daemon passes the kernel's inode lock in the background.
        ring, buffer = Ring(), ctypes.create_string_buffer(b"NEW")
        address = ctypes.addressof(buffer)
        ring.submit_entry(IORING_OP_WRITE, 0, file.fileno(), offset, address, 3, RWF_NOAPPEND)
        return ring.wait_for_result(), read_file(cluster.get_path(1, mode))


def main() -> int:
    expected = [(3, b"header,NEW body")] * 2
    with Cluster(2) as cluster:
        actual = [write_at_former_end(cluster, mode) for mode in ("wb", "ab")]
    print(f"{expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
