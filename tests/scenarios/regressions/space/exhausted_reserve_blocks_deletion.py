"""Files can be deleted after the fsync of sparse scratch files on a full volume.

Node 0 writes 649 unlinked sparse files. The volume fills, and the files are synced and closed.
Node 1 then tries to unlink the filler for 20 s. --control syncs before the volume fills.
"""

import contextlib
import errno
import os
import sys
import time

from fault_cluster import KIB, MIB, Cluster, exit_with_verdict

# 19 extents exceed an inode, so each file needs an extent node. The reserve has 648 blocks.
FILE_COUNT, EXTENT_COUNT = 649, 19


def fill_volume(path: str) -> None:
    with open(path, "wb", buffering=0) as file:
        for size in (MIB, 64 * KIB, 4 * KIB):
            try:
                while True:
                    file.write(bytes(size))
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise


def main() -> int:
    with Cluster(2, "96M") as cluster:
        root, descriptors = cluster.get_path(0), []
        for _ in range(FILE_COUNT):
            descriptors.append(os.open(f"{root}/scratch", os.O_CREAT | os.O_RDWR))
            os.unlink(f"{root}/scratch")
            for index in range(EXTENT_COUNT):
                os.pwrite(descriptors[-1], b"data", index * 8 * KIB)
        for descriptor in descriptors if "--control" in sys.argv else []:
            os.fsync(descriptor)
        fill_volume(f"{root}/filler")
        for descriptor in descriptors:
            with contextlib.suppress(OSError):
                os.fsync(descriptor)
        for descriptor in descriptors:
            os.close(descriptor)
        path, deadline = cluster.get_path(1, "filler"), time.monotonic() + 20
        while (exists := os.path.exists(path)) and time.monotonic() < deadline:
            with contextlib.suppress(OSError):
                os.unlink(path)
            time.sleep(0.5)
        orphan_count = cluster.wait_until_healthy()[0]["orphan_count"]
        for node in range(2):
            cluster.control_node(node, "kill")
    print(f"filler exists after unlink: expected=False actual={exists} {orphan_count=}")
    return int(exists)


if __name__ == "__main__":
    exit_with_verdict(main)
