"""After a pause of its node, an append through a new descriptor starts at the real end of the file.

Each job has its log open for reading, and reopens it for writing while node 1 is paused. The link
in /proc avoids a LOOKUP, so that the pause always hits the OPEN. One half uses O_APPEND, and the
other RWF_APPEND for its first write. Nobody else changes the files. --control omits the pause.
"""

import os
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import ControlledCluster, exit_with_verdict, write_file

FILE_COUNT, PAUSE_DURATION = 40, 8


def append_record(path: str, has_append_mode: bool) -> str:
    descriptor = os.open(path, os.O_WRONLY | (os.O_APPEND if has_append_mode else 0))
    try:
        os.pwritev(descriptor, [b"header"], -1, 0 if has_append_mode else os.RWF_APPEND)
        position = os.lseek(descriptor, 0, os.SEEK_CUR)
        os.write(descriptor, b"body")
        os.fsync(descriptor)
        return f"position={position} size={os.fstat(descriptor).st_size}"
    except OSError as error:
        return f"has_append_mode={has_append_mode}: {error.strerror}"
    finally:
        os.close(descriptor)


def main() -> int:
    with ControlledCluster(3) as cluster, ThreadPoolExecutor(FILE_COUNT) as executor:
        paths = [cluster.get_path(1, f"log-{index}") for index in range(FILE_COUNT)]
        for path in paths:
            write_file(path, bytes(1000))
        readers = [os.open(path, os.O_RDONLY) for path in paths]
        links = [f"/proc/self/fd/{descriptor}" for descriptor in readers]
        if "--control" not in sys.argv:
            cluster.control_node(1, "pause")
        results = executor.map(append_record, links, [False, True] * FILE_COUNT)
        if "--control" not in sys.argv:
            time.sleep(PAUSE_DURATION)
            cluster.control_node(1, "resume")
        outcomes = Counter(results)
        for descriptor in readers:
            os.close(descriptor)
    expected = {"position=1006 size=1010": FILE_COUNT}
    print(f"outcomes: expected={expected} actual={dict(outcomes)}")
    return int(outcomes != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
