"""`tar --sparse` fails for a sparse file with a damaged extent node, also in a snapshot.

The live file is archived before the offline repair, and its snapshot afterward. --control omits
`--sparse`.
"""

import io
import os
import subprocess
import sys
import tarfile

from disk_image import BLOCK_SIZE, SECTOR_SIZE, Layout, access_image, get_disk_url
from fault_cluster import Cluster, exit_with_verdict, run_rollfs
from regressions.damage.repair_zeroes_data_of_damaged_extent_node import EXTENT_COUNT, ROOT_PATTERN


def is_archived_without_error(directory: str) -> bool:
    options = [] if "--control" in sys.argv else ["--sparse"]
    command = ["tar", "-cf", "-", *options, "-C", directory, "frame"]
    result = subprocess.run(command, capture_output=True)
    with tarfile.open(fileobj=io.BytesIO(result.stdout)) as archive:
        member = archive.extractfile("frame")
        assert member
        data_size = member.read().count(b"x")
    print(f"exit status of tar: expected nonzero, actual={result.returncode} with {data_size=}")
    return result.returncode == 0


def main() -> int:
    with Cluster(1, "256M") as cluster:
        root = cluster.get_path(0)
        with open(f"{root}/frame", "wb") as file:
            for index in range(EXTENT_COUNT):
                os.pwrite(file.fileno(), b"x" * BLOCK_SIZE, 2 * index * BLOCK_SIZE)
            os.fsync(file.fileno())
        number = os.stat(f"{root}/frame").st_ino
        run_rollfs("snapshot", "create", root, "monday")
        cluster.control_node(0, "stop")
        inode = access_image(cluster, Layout(cluster).get_record_offset(number), SECTOR_SIZE)
        (leaf,) = ROOT_PATTERN.findall(inode)
        access_image(cluster, int.from_bytes(leaf, "little") * BLOCK_SIZE, data=bytes(BLOCK_SIZE))
        cluster.control_node(0, "start")
        results = [is_archived_without_error(root)]
        cluster.control_node(0, "stop")
        run_rollfs("fsck", get_disk_url(cluster), "--repair")
        cluster.control_node(0, "start")
        results.append(is_archived_without_error(f"{root}/.snapshots/monday"))
    return int(any(results))


if __name__ == "__main__":
    exit_with_verdict(main)
