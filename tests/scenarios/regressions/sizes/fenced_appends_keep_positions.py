"""Appends across an expiry of the lease leave the right position, or give EIO and write nothing.

Several threads append to one log throughout, and none may fail. During the outage, one append
starts on each of more files than the worker has threads for. --control injects no fault.
"""

import errno
import os
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import ControlledCluster, exit_with_verdict

FLAGS = os.O_RDWR | os.O_APPEND | os.O_CREAT
APPENDER_COUNT, FILE_COUNT, MIN_SUCCESS_COUNT = 4, 280, 255


def append_byte(descriptor: int) -> int:
    os.write(descriptor, b"x")
    return os.lseek(descriptor, 0, os.SEEK_CUR)


def append_repeatedly(path: str, stop_event: threading.Event) -> list[int]:
    descriptor, positions = os.open(path, FLAGS), []
    try:
        while not stop_event.wait(0.001):
            positions.append(append_byte(descriptor))
    finally:
        os.close(descriptor)
    return positions


def append_once(descriptor: int) -> str:
    try:
        position = append_byte(descriptor)
        return "success" if position == os.fstat(descriptor).st_size == 1 else f"{position=}"
    except OSError as error:
        is_refused = error.errno == errno.EIO and os.fstat(descriptor).st_size == 0
        return "refused" if is_refused else str(error)
    finally:
        os.close(descriptor)


def main() -> int:
    stop_event = threading.Event()
    with ControlledCluster(3) as cluster, ThreadPoolExecutor(APPENDER_COUNT + FILE_COUNT) as pool:
        path = cluster.get_path(1, "log")
        appenders = [
            pool.submit(append_repeatedly, path, stop_event) for _ in range(APPENDER_COUNT)
        ]
        descriptors = [os.open(f"{path}-{index}", FLAGS) for index in range(FILE_COUNT)]
        try:
            if "--control" not in sys.argv:
                cluster.control_node(1, "disconnect-disk")
            time.sleep(6)
            results = pool.map(append_once, descriptors)
            time.sleep(0.5)
            cluster.control_node(1, "reconnect-disk")
            outcomes = Counter(results)
        finally:
            stop_event.set()
        positions = sorted(position for appender in appenders for position in appender.result())
    wrong_count = sum(position != index + 1 for index, position in enumerate(positions))
    print(f"wrong positions of {len(positions)} in the log: expected=0 actual={wrong_count}")
    print(f"other files: expected {MIN_SUCCESS_COUNT} or more successes, actual {dict(outcomes)}")
    return int(
        wrong_count > 0
        or outcomes["success"] < MIN_SUCCESS_COUNT
        or outcomes["success"] + outcomes["refused"] != FILE_COUNT
    )


if __name__ == "__main__":
    exit_with_verdict(main)
