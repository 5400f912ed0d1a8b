"""An uninspectable RWF_NOAPPEND write beside another node's appends is written exactly once.

It goes to its offset, or to the end of the file if the kernel can have had that offset as its size.
"""

import os
from concurrent.futures import ProcessPoolExecutor

from fault_cluster import Cluster, exit_with_verdict, get_time, read_file
from pid_namespace import mount_node
from regressions.sizes.queued_ring_append_eintr import SIZE, append_records
from regressions.sizes.uninspectable_noappend_appends import RWF_NOAPPEND


def write_beside_appends() -> tuple[dict[bytes, int], bytes]:
    """Returns the offset that each record was given, and the content of the file."""
    offsets: dict[bytes, int] = {}
    with Cluster(1) as cluster, mount_node(cluster, is_traced=False) as mountpoint:
        with ProcessPoolExecutor(1) as executor:
            appender = executor.submit(append_records, cluster.get_path(0, "log"), get_time() + 2)
            with open(f"{mountpoint}/log", "ab", buffering=0) as log:
                while not appender.done():
                    record = b"%0*d" % (SIZE, len(offsets))
                    offsets[record] = log.seek(0, os.SEEK_END)
                    os.pwritev(log.fileno(), [record], offsets[record], RWF_NOAPPEND)
            appender.result()
        data = read_file(cluster.get_path(0, "log"))
    return offsets, data


def main() -> int:
    offsets, data = write_beside_appends()
    records = [(data[offset : offset + SIZE], offset) for offset in range(0, len(data), SIZE)]
    written = [record for record, offset in records if offsets.get(record, len(data)) <= offset]
    print(f"records at or after their offsets: expected={len(offsets)} actual={len(written)}")
    return int(written != list(offsets))


if __name__ == "__main__":
    exit_with_verdict(main)
