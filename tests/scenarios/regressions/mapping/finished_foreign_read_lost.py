"""A read from another filesystem into a mapping keeps its data if it ends just after a drop.

The source is a second rollfs volume, and another node polls the target with stat. --direct reads
from /var/tmp, which must be on a local disk, and closes its O_DIRECT descriptor after each read.
--control reads into private memory and copies.
"""

import contextlib
import mmap
import os
import sys
import tempfile
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import KIB, Cluster, exit_with_verdict, get_time, write_file
from shared_mapping import count_read_results, poll_file

IS_CONTROL, IS_DIRECT = "--control" in sys.argv, "--direct" in sys.argv
SIZE = (1024 if IS_DIRECT else 64) * KIB
READ_COUNT, DURATION_S = 100, 5 if IS_CONTROL else 25
IDLE_THREAD_COUNT = 128  # The daemon inspects them before the reading thread.


def main() -> int:
    with Cluster(2) as cluster, contextlib.ExitStack() as stack:
        if IS_DIRECT:
            source_path = stack.enter_context(tempfile.NamedTemporaryFile(dir="/var/tmp")).name
            writer_path = source_path
        else:
            inputs = stack.enter_context(Cluster(2, arguments=["--disk-latency", "2ms"]))
            source_path, writer_path = inputs.get_path(0, "source"), inputs.get_path(1, "source")

        def read_range(mapping: mmap.mmap, offset: int) -> int:
            buffer = mmap.mmap(-1, SIZE, mmap.MAP_PRIVATE) if IS_CONTROL else mapping
            with open(os.open(source_path, os.O_DIRECT if IS_DIRECT else 0), "rb", 0) as source:
                byte_count = os.preadv(source.fileno(), [buffer], offset)
            if IS_CONTROL:
                mapping[:] = buffer
            return byte_count

        data, results = os.urandom(SIZE * READ_COUNT), Counter()
        write_file(cluster.get_path(0, "target"), b"")
        stack.enter_context(poll_file(cluster.get_path(1, "target")))
        for _ in range(IDLE_THREAD_COUNT):
            threading.Thread(target=threading.Event().wait, daemon=True).start()
        reader, deadline = stack.enter_context(ThreadPoolExecutor(1)), get_time() + DURATION_S
        while not results["lost"] and get_time() < deadline:
            write_file(writer_path, data)  # Empties the cache of the reading node.
            results += reader.submit(
                count_read_results, read_range, data, SIZE, cluster.get_path(0, "target")
            ).result()
    print(f"reads: expected none lost, actual {dict(results)}")
    return int(results["lost"] > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
