"""After a crash of the daemon has shortened an append, the next write fails once with EIO.

The part after the short count may be in the file, so the usual write loop must not continue. The
daemon is killed while the commit of that part waits for a slow disk.
"""

import errno
import multiprocessing
import os
import signal
import time

from fault_cluster import MIB, Cluster, exit_with_verdict

SIZE = 128 * MIB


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


def run_test() -> int:
    with Cluster(2, "2G", ["--disk-latency", "100ms"]) as cluster, multiprocessing.Pool(1) as pool:
        process_id = cluster.get_status(0)["pid"]
        os.mknod(cluster.get_path(1, "log"))
        call = pool.apply_async(append_buffers, (cluster.get_path(0, "log"),))
        while os.stat(cluster.get_path(1, "log")).st_size < 2 * MIB and not call.ready():
            time.sleep(0.2)
        cluster.inject_fault("pause-disk", "--duration", "2s")
        time.sleep(1)
        os.kill(process_id, signal.SIGKILL)
        actual = call.get(120)
    expected = ["short", "EIO", "complete"]
    print(f"results of three appends: expected {expected}, actual {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(run_test)
