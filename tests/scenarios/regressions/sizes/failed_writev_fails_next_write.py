"""The write after a small writev that has itself returned EIO succeeds.

Node 1 loses the disk until the writev times out, and rejoins.
"""

import errno
import os
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import ControlledCluster, exit_with_verdict


def main() -> int:
    with ControlledCluster(3) as cluster, ThreadPoolExecutor(1) as executor:
        descriptor = os.open(cluster.get_path(1, "log"), os.O_CREAT | os.O_WRONLY | os.O_APPEND)
        os.writev(descriptor, [b"first", b"\n"])
        os.fsync(descriptor)
        cluster.control_node(1, "disconnect-disk")
        write = executor.submit(os.writev, descriptor, [b"x" * 8192, b"\n"])
        failure = write.exception()
        cluster.control_node(1, "reconnect-disk")
        cluster.wait_until_healthy()
        assert isinstance(failure, OSError) and failure.errno == errno.EIO, f"failure={failure}"
        try:
            os.write(descriptor, b"last\n")
            os.close(descriptor)
        except OSError as error:
            print(f"write after the failed writev: expected=success actual={error.strerror}")
            return 1
    return 0


if __name__ == "__main__":
    exit_with_verdict(main)
