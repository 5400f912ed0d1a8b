"""A file can be renamed after the death of a node that has only loaded from a writable mapping."""

import contextlib
import mmap
import os

from fault_cluster import ControlledCluster, exit_with_verdict, write_file
from shared_mapping import map_file, unmap_file
from uncommitted_changes import get_error


def main() -> int:
    with ControlledCluster(3) as cluster:
        path = cluster.get_path(0, "table")
        write_file(path, b"data")
        descriptor = os.open(cluster.get_path(1, "table"), os.O_RDWR)
        mapping = map_file(descriptor, mmap.PAGESIZE)
        assert mapping[:4] == b"data", "the mapping lacks the content of the file"
        cluster.control_node(1, "kill")
        actual = get_error(os.rename, path, f"{path}.done")
        unmap_file(mapping)
        with contextlib.suppress(OSError):
            os.close(descriptor)
    print(f"errno of rename: expected=0 {actual=}")
    return int(actual != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
