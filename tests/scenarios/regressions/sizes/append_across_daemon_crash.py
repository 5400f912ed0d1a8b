"""A crash of the daemon during a large append duplicates no data.

The daemon is killed while the commit of one part waits for a slow disk, and the next one finishes
the append. If that part times out before the rejoin, the count is short. The part may then be
in the file, so the next write fails once with EIO, which ends the usual write loop.
"""

import errno
import multiprocessing
import os
import signal
import sys
import time

from fault_cluster import MIB, Cluster, exit_with_verdict, read_file

SIZE = 128 * MIB
OUTAGE_DURATION_S = 33


def append_buffers(path: str) -> list[str]:
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    results = []
    for size in (SIZE, 2 * MIB, 1):
        try:
            results.append("complete" if os.write(descriptor, b"x" * size) == size else "short")
        except OSError as error:
            results.append(errno.errorcode[error.errno])
    os.close(descriptor)
    return results


def get_read_size(process_id: int) -> int:
    """Returns `rchar`, which includes the FUSE requests. A stat would wait for the whole append."""
    return int(read_file(f"/proc/{process_id}/io").split()[1])


def append_across_crash(has_timeout: bool) -> tuple[list[str], int]:
    with Cluster(2, "2G", ["--disk-latency", "100ms"]) as cluster, multiprocessing.Pool(1) as pool:
        process_id = cluster.get_status(0)["pid"]
        os.mknod(cluster.get_path(1, "log"))
        fourth_part_size = get_read_size(process_id) + 4 * MIB
        call = pool.apply_async(append_buffers, (cluster.get_path(0, "log"),))
        while get_read_size(process_id) < fourth_part_size and not call.ready():
            time.sleep(0.2)
        cluster.inject_fault("pause-disk", "--duration", "2s")
        time.sleep(1)
        os.kill(process_id, signal.SIGKILL)
        if has_timeout:
            cluster.control_node(0, "disconnect-disk")
            time.sleep(OUTAGE_DURATION_S)
            cluster.control_node(0, "reconnect-disk")
        return call.get(120), os.stat(cluster.get_path(1, "log")).st_size


def append_with_timeout() -> None:
    actual, expected = append_across_crash(has_timeout=True)[0], ["short", "EIO", "complete"]
    print(f"results with a timeout: expected {expected}, actual {actual}")
    sys.exit(actual != expected)


def run_test() -> int:
    timeout_case = multiprocessing.Process(target=append_with_timeout)
    timeout_case.start()
    actual = append_across_crash(has_timeout=False)
    expected = (["complete"] * 3, SIZE + 2 * MIB + 1)
    timeout_case.join()
    print(f"results and size: expected {expected}, actual {actual}")
    return int(actual != expected or timeout_case.exitcode != 0)


if __name__ == "__main__":
    exit_with_verdict(run_test)
