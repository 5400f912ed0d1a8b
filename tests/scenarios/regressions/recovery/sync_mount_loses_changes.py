"""On a mount with `-o sync`, a returned create, chmod and unlink survive a crash.

Node 0 is mounted with `sync`. While its disk commands are delayed, it makes three changes, and is
then killed. Node 1 must see all of them.
--control calls fsync() on the directory after the changes.
"""

import os
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, get_time, write_file


def check_options(options: str) -> int:
    with Cluster(3, arguments=("-o", options)) as cluster:
        os.mkdir(cluster.get_path(0, "job"))
        for name in "job/private", "job/pending":
            write_file(cluster.get_path(0, name), b"data")
            os.chmod(cluster.get_path(0, name), 0o644)
        time.sleep(1)
        cluster.inject_fault("pause-disk", "--duration", "1500ms", "--node", 0)
        start_time = get_time()
        os.utime(
            cluster.get_path(0, "job/private")
        )  # Its commit is queued at the disk, and survives.
        time.sleep(0.05)
        os.close(os.open(cluster.get_path(0, "job/done"), os.O_CREAT | os.O_WRONLY))
        os.chmod(cluster.get_path(0, "job/private"), 0o600)
        os.unlink(cluster.get_path(0, "job/pending"))
        if "--control" in sys.argv:
            descriptor = os.open(cluster.get_path(0, "job"), os.O_RDONLY)
            os.fsync(descriptor)
            os.close(descriptor)
        print(f"the calls returned after {get_time() - start_time:.2f} s")
        cluster.control_node(0, "kill")
        actual = (
            sorted(os.listdir(cluster.get_path(1, "job"))),
            oct(os.stat(cluster.get_path(1, "job/private")).st_mode & 0o777),
        )
    expected = ["done", "private"], "0o600"
    print(f"(names, mode) after the crash: expected {expected}, actual {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(lambda: max(map(check_options, ("sync", "sync,writeback,durability=close"))))
