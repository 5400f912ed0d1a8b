"""The set-up of scenarios in which the kernel of a node caches an inflated size."""

import contextlib
import ctypes
import struct
import time
from collections.abc import Iterator

from fault_cluster import ControlledCluster, get_time

AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_SIZE = 0x1000, 0x4000, 0x200
STATX_LENGTH, STATX_SIZE_OFFSET = 256, 40
MIN_INFLATED_SIZE, INFLATION_TIMEOUT = 1 << 62, 30


def get_cached_size(descriptor: int) -> int:
    result, flags = ctypes.create_string_buffer(STATX_LENGTH), AT_EMPTY_PATH | AT_STATX_DONT_SYNC
    assert ctypes.CDLL(None).statx(descriptor, b"", flags, STATX_SIZE, result) == 0, "statx failed"
    return struct.unpack_from("<Q", result, STATX_SIZE_OFFSET)[0]


@contextlib.contextmanager
def inflate_size(cluster: ControlledCluster, node: int, descriptor: int) -> Iterator[None]:
    """Disconnects the disk of `node`, and enters once the size of `descriptor` is inflated."""
    cluster.control_node(node, "disconnect-disk")
    deadline = get_time() + INFLATION_TIMEOUT
    while get_cached_size(descriptor) < MIN_INFLATED_SIZE:
        assert get_time() < deadline, f"the size is not inflated after {INFLATION_TIMEOUT} s"
        time.sleep(0.05)
    yield
    cluster.control_node(node, "reconnect-disk")
