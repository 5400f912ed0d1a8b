"""After the disk has dropped one acknowledged write of pending names, no created name is absent.

A node creates a file among scratch files, so its name stays pending. It is killed after the call
has returned, and another node replays its log. A proxy drops that node's write of the record.
--control drops nothing.
"""

import contextlib
import errno
import os
import signal
import sys

from fault_cluster import Cluster, exit_with_verdict
from lossy_disk import LossyDisk

PENDING_NAMES_TYPE = (15).to_bytes(2, "little")


def create_file(path: str) -> int:
    return os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL)


def main() -> int:
    with Cluster(1, "128M") as cluster:
        process_group = os.getpgid(cluster.wait_until_healthy()[0]["pid"])
        os.mkdir(cluster.get_path(0, "work"))
        disk = LossyDisk(
            cluster,
            lambda sector: sector[4:6] == PENDING_NAMES_TYPE and b"job.lock" in sector,
            includes_spare_space=True,
        )
        with disk.mount() as mountpoint:
            for index in range(200):  # Shares the directory.
                path = f"{mountpoint if index % 2 else cluster.get_path(0)}/work/scratch-{index}"
                descriptor = create_file(path)
                os.unlink(path)
                os.close(descriptor)
            descriptor = create_file(cluster.get_path(0, "work/job.lock"))
            os.killpg(process_group, signal.SIGKILL)
            with contextlib.suppress(OSError):
                os.close(descriptor)
            try:
                actual = os.listdir(f"{mountpoint}/work")
            except OSError as error:
                actual = errno.errorcode[error.errno]
        if disk.drop_count != int("--control" not in sys.argv):
            return 2
    print(f"exit status of fsck={cluster.fsck_result.returncode}")
    print(f"names after the create: expected=['job.lock'] or EIO {actual=}")
    return int(actual not in (["job.lock"], "EIO"))


if __name__ == "__main__":
    exit_with_verdict(main)
