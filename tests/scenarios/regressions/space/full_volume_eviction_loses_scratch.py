"""Open scratch files survive a cache eviction on a full volume.

Node 0 has 720 unlinked sparse files with cached data. The volume fills, and `rollfs tune` lowers
cache_size. --control leaves the volume with free space.
"""

import contextlib
import errno
import os
import sys
import time

from fault_cluster import KIB, MIB, ControlledCluster, exit_with_verdict, run_rollfs

# 19 extents exceed an inode, so each file needs an extent node. The reserve has 648 blocks.
FILE_COUNT, EXTENT_COUNT = 720, 19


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
    with ControlledCluster(2, "96M") as cluster:
        root, descriptors, readable_count = cluster.get_path(0), [], 0
        for _ in range(FILE_COUNT):
            descriptors.append(os.open(f"{root}/scratch", os.O_CREAT | os.O_RDWR))
            os.unlink(f"{root}/scratch")
            for index in range(EXTENT_COUNT):
                os.pwrite(descriptors[-1], b"data", index * 8 * KIB)
        if "--control" not in sys.argv:
            fill_volume(f"{root}/filler")
        arguments = ("tune", root, "-o", "cache_size=1M")
        cluster.controller.apply(run_rollfs, arguments, {"check": False})
        time.sleep(8)
        rejoin_count = cluster.wait_until_healthy()[0]["rejoin_count"]
        for descriptor in descriptors:
            with contextlib.suppress(OSError), open(descriptor, "rb", buffering=0) as file:
                readable_count += file.read(4) == b"data"
    print(f"readable files: expected={FILE_COUNT} actual={readable_count} {rejoin_count=}")
    return int(readable_count != FILE_COUNT or rejoin_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
