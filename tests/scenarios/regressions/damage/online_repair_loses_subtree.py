"""After the loss of one 4 KiB sector, `scrub --repair` keeps every intact file reachable, or fails.

`mkdir -p show/shot` puts the bucket of show and the inode of shot into adjacent records. The
aligned 4 KiB around them are zeroed. The inodes and the data of the FILE_COUNT files below shot are
intact. --control zeroes only the bucket.
"""

import os
import sys
from pathlib import Path

from disk_image import BLOCK_SIZE, SECTOR_SIZE, Layout, access_image
from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file

FILE_COUNT, BUCKET_TYPE = 50, 10
RECORDS_PER_BLOCK = BLOCK_SIZE // SECTOR_SIZE


def main() -> int:
    with Cluster(1, "128M") as cluster:
        mountpoint = cluster.get_path(0)
        for index in range(100):
            shot = f"{mountpoint}/show-{index}/shot"
            os.makedirs(shot)
            number = os.stat(shot).st_ino
            if number > RECORDS_PER_BLOCK and number % RECORDS_PER_BLOCK >= 5:
                break
        os.mkdir(f"{shot}/frames")
        for index in range(FILE_COUNT):
            write_file(f"{shot}/frames/{index}", b"pixels")
        cluster.control_node(0, "stop")
        bucket_offset = Layout(cluster).get_record_offset(number - 1)
        if access_image(cluster, bucket_offset + 4, 1)[0] != BUCKET_TYPE:
            return 2
        size = SECTOR_SIZE if "--control" in sys.argv else BLOCK_SIZE
        access_image(cluster, bucket_offset // size * size, data=bytes(size))
        cluster.control_node(0, "start")
        scrub = run_rollfs("scrub", "start", mountpoint, "--repair", "--wait", check=False)
        print(f"scrub exited with {scrub.returncode}: {scrub.stdout}", end="")
        if scrub.returncode != 0:
            return 0
        print("health:", (cluster.get_status(0) or {}).get("health"))
        actual = sum(path.is_file() for path in Path(mountpoint).rglob("*"))
    print(f"reachable files: expected={FILE_COUNT} actual={actual}")
    return int(actual != FILE_COUNT)


if __name__ == "__main__":
    exit_with_verdict(main)
