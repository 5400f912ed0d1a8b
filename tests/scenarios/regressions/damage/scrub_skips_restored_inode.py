"""A scrub verifies the data of a file whose inode it restores from the cache.

The inode and a data block of one file are damaged. `scrub start --wait` must list the file and
fail. --control damages only the data.
"""

import os
import sys
import time

from disk_image import CHECKPOINT_TIMEOUT, CHUNK_SIZE, SECTOR_SIZE, Layout, access_image
from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, run_rollfs, write_file
from uncommitted_changes import get_error

VOLUME_SIZE, DATA = 128 * MIB, b"a unique frame ".ljust(4096, b"p")


def main() -> int:
    with Cluster(2, str(VOLUME_SIZE)) as cluster:
        root = cluster.get_path(0)
        write_file(f"{root}/frame", DATA)
        inode_offset = Layout(cluster).get_record_offset(os.stat(f"{root}/frame").st_ino)
        time.sleep(CHECKPOINT_TIMEOUT)
        for offset in range(0, VOLUME_SIZE, CHUNK_SIZE):
            if (index := access_image(cluster, offset, CHUNK_SIZE).find(DATA)) >= 0:
                access_image(cluster, offset + index + 100, data=b"damaged!")
        if "--control" not in sys.argv:
            access_image(cluster, inode_offset, data=bytes(SECTOR_SIZE))
        scrub = run_rollfs("scrub", "start", root, "--wait", check=False)
        error = get_error(read_file, cluster.get_path(1, "frame"))
    print(f"the read after the scrub: {error=}; {scrub.returncode=} {scrub.stdout}")
    return int(scrub.returncode == 0) if error else 2


if __name__ == "__main__":
    exit_with_verdict(main)
