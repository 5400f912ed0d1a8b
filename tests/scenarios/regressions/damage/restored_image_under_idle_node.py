"""If an old image is restored under a running node, that node stops before it corrupts the volume.

After the image was taken, node 1 creates files and node 0 only reads them. After the
restore, node 0 adds a file to their directory and calls fsync. That must fail, or the file must be
readable after a remount, on a volume that fsck finds clean. --control omits the restore.
"""

import errno
import os
import sys
import time

from disk_image import CHECKPOINT_TIMEOUT, CHUNK_SIZE, access_image
from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, write_file

VOLUME_SIZE = 128 * MIB


def main() -> int:
    with Cluster(2, "128M") as cluster:
        write_file(cluster.get_path(0, "first"), b"pixels")
        time.sleep(CHECKPOINT_TIMEOUT * 2)
        image = {
            offset: access_image(cluster, offset, CHUNK_SIZE)
            for offset in range(0, VOLUME_SIZE, CHUNK_SIZE)
        }
        os.mkdir(cluster.get_path(1, "shot"))
        for index in range(5):
            write_file(cluster.get_path(1, f"shot/{index}"), b"pixels")
            read_file(cluster.get_path(0, f"shot/{index}"))
        time.sleep(CHECKPOINT_TIMEOUT * 2)
        if "--control" not in sys.argv:
            for offset, chunk in image.items():
                access_image(cluster, offset, data=chunk)
        try:
            write_file(cluster.get_path(0, "shot/final"), b"pixels")
            time.sleep(CHECKPOINT_TIMEOUT * 2)
            write_file(cluster.get_path(0, "shot/final"), b"pixels")
        except OSError as error:
            print(f"the write was refused: {error}")
            return 0
        print(f"health after the restore: {cluster.get_status(0)['health']}")
        for node in (1, 0):
            cluster.control_node(node, "stop", check=False)
        if cluster.control_node(0, "start", check=False).returncode:
            print("the next mount was refused")
            return 0
        try:
            actual = read_file(cluster.get_path(0, "shot/final"))
        except OSError as error:
            actual = errno.errorcode[error.errno]
    print(f"exit status of fsck: expected=0 actual={cluster.fsck_result.returncode}")
    print(f"file that was fsynced after the restore: expected=b'pixels' {actual=}")
    return int(actual != b"pixels" or cluster.fsck_result.returncode != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
