"""After the disk has dropped one acknowledged write of a bucket, names are current or give EIO.

A node renames a file within its directory, calls fsync on the directory and unmounts. A proxy drops
the first write of the bucket to its home, so a read-back would show the old version. --create
creates a file instead. --control drops nothing.
"""

import errno
import os
import sys

from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file
from lossy_disk import LossyDisk

BUCKET_TYPE = 10


def main() -> int:
    with Cluster(1, "128M") as cluster:
        os.mkdir(cluster.get_path(0, "shot"))
        write_file(cluster.get_path(0, "shot/draft"), b"pixels")
        cluster.control_node(0, "stop")
        disk = LossyDisk(cluster, lambda sector: sector[4] == BUCKET_TYPE and b"final" in sector)
        with disk.mount() as mountpoint:
            if "--create" in sys.argv:
                write_file(f"{mountpoint}/shot/final", b"pixels")
            else:
                os.rename(f"{mountpoint}/shot/draft", f"{mountpoint}/shot/final")
            descriptor = os.open(f"{mountpoint}/shot", os.O_RDONLY)
            os.fsync(descriptor)
            os.close(descriptor)
        if disk.drop_count != int("--control" not in sys.argv):
            return 2
        cluster.control_node(0, "start")
        try:
            actual = sorted(os.listdir(cluster.get_path(0, "shot")))
        except OSError as error:
            actual = errno.errorcode[error.errno]
        scrub = run_rollfs("scrub", "start", cluster.get_path(0), "--wait", check=False)
    expected = ["draft", "final"] if "--create" in sys.argv else ["final"]
    print(f"exit status of scrub={scrub.returncode}, of fsck={cluster.fsck_result.returncode}")
    print(f"names after the fsync: {expected=} or EIO {actual=}")
    return int(actual not in (expected, "EIO"))


if __name__ == "__main__":
    exit_with_verdict(main)
