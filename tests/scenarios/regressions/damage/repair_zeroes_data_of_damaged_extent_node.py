"""After the offline repair of a damaged extent node, reads fail until the loss is accepted.

That holds on each node and in both disk formats. `snapshot diff` lists the file.
"""

import errno
import os
import re
import subprocess

from disk_image import BLOCK_SIZE, SECTOR_SIZE, Layout, access_image, get_disk_url
from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs
from releases import FORMAT_1_ARGUMENTS, convert_offline
from uncommitted_changes import get_error

EXTENT_COUNT = 60
# Level 1 and one extent, with key 0, length 1, a byte of flags and the block of the leaf.
ROOT_PATTERN = re.compile(rb"\x01\0\x01\0\0{8}\x01\0\0.(.{8})", re.DOTALL)


def has_violation(disk_format: int) -> bool:
    with Cluster(2, "128M", FORMAT_1_ARGUMENTS if disk_format == 1 else ()) as cluster:
        root, paths = cluster.get_path(0), [cluster.get_path(node, "sparse") for node in range(2)]
        with open(paths[0], "wb") as file:
            for index in range(EXTENT_COUNT):
                os.pwrite(file.fileno(), b"x" * BLOCK_SIZE, 2 * index * BLOCK_SIZE)
            os.fsync(file.fileno())
        number = os.stat(paths[0]).st_ino
        if disk_format == 2:
            run_rollfs("snapshot", "create", root, "before")
        for node in range(2):
            cluster.control_node(node, "stop")
        inode = access_image(cluster, Layout(cluster).get_record_offset(number), SECTOR_SIZE)
        (leaf,) = ROOT_PATTERN.findall(inode)
        access_image(cluster, int.from_bytes(leaf, "little") * BLOCK_SIZE, data=bytes(BLOCK_SIZE))
        run_rollfs("fsck", get_disk_url(cluster), "--repair")
        convert_offline(cluster)
        is_listed = True
        if disk_format == 2:
            run_rollfs("snapshot", "create", root, "after")
            is_listed = "sparse" in run_rollfs("snapshot", "diff", root, "before", "after").stdout
        os.chmod(paths[0], 0o640)  # The other node gets the inode from the lock value.
        errors = [get_error(read_file, path) for path in reversed(paths)]
        os.chmod(paths[0], 0o600)
        subprocess.run(["sync", paths[1]], capture_output=True)
        is_accepted = all(get_error(read_file, path) == 0 for path in paths)
    print(f"{disk_format=}: expected EIO twice, actual {errors=}, {is_listed=}, {is_accepted=}")
    return errors != [errno.EIO] * 2 or not is_listed or not is_accepted


if __name__ == "__main__":
    exit_with_verdict(lambda: int(any(map(has_violation, (2, 1)))))
