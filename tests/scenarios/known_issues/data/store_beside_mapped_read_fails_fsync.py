"""A direct read into a shared mapping and a store to other bytes of its last page both take effect.

The read is from another volume, and another node drops the pages meanwhile. --control omits the
store.
"""

import contextlib
import sys

from fault_cluster import ControlledCluster, exit_with_verdict
from regressions.mapping.read_into_dropped_page import MERGED_DATA, READ_DATA, MappedFile


def main() -> int:
    expected = bytearray(MERGED_DATA)
    with ControlledCluster(2) as inputs, ControlledCluster(2) as cluster:
        file = MappedFile(cluster.get_path(1, "target"), cluster.get_path(0, "target"), inputs)
        with file.run_read():
            if "--control" not in sys.argv:
                file.mapping[len(READ_DATA)] = expected[len(READ_DATA)] = ord("s")
        actual = file.has_content(bytes(expected))
        with contextlib.suppress(OSError):
            file.close()
    print(f"fsync succeeds, and the file has the data of both: expected=True {actual=}")
    return int(not actual)


if __name__ == "__main__":
    exit_with_verdict(main)
