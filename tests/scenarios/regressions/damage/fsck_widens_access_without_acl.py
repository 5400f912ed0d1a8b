"""A repair that removes a damaged ACL gives nobody more access.

The ACL of a file lets one named user read and write it, and its group nothing, so its mode shows
the mask, 0660. One bit of its extended attributes flips, and `fsck --repair` runs. A member of the
group then reads the file. --control uses `scrub --repair` instead.
"""

import os
import struct
import subprocess
import sys

from disk_image import BLOCK_SIZE, CHUNK_SIZE, access_image, flip_bit, get_disk_url
from fault_cluster import MIB, Cluster, exit_with_verdict, run_rollfs, write_file

XATTR_BLOCK_TYPE, GROUP, MEMBER = 14, 3000, 2001
# user::rw-, user:2000:rw-, group::---, mask::rw-, other::---
ENTRIES = [(1, 6, -1), (2, 6, 2000), (4, 0, -1), (16, 6, -1), (32, 0, -1)]
ACL = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in ENTRIES)


def read_as_member(cluster: Cluster) -> bytes:
    options = {"user": MEMBER, "group": GROUP, "extra_groups": [], "cwd": cluster.get_path(0)}
    return subprocess.run(["cat", "salaries"], capture_output=True, **options).stdout


def main() -> int:
    with Cluster(1, "64M", ["--acl"]) as cluster:
        path = cluster.get_path(0, "salaries")
        write_file(path, b"confidential")
        os.chown(path, 0, GROUP)
        if read_as_member(cluster) != b"confidential":
            return 2
        os.setxattr(path, "system.posix_acl_access", ACL)
        if read_as_member(cluster):
            return 2
        cluster.control_node(0, "stop")
        for start in range(0, 64 * MIB, CHUNK_SIZE):
            chunk = access_image(cluster, start, CHUNK_SIZE)
            for position in range(0, CHUNK_SIZE, BLOCK_SIZE):
                header = struct.unpack_from("<4xH10xQ", chunk, position)
                if header == (XATTR_BLOCK_TYPE, start + position):
                    flip_bit(cluster, start + position + 40)
        if "--control" not in sys.argv:
            print(run_rollfs("fsck", get_disk_url(cluster), "--repair").stdout, end="")
        cluster.control_node(0, "start")
        run_rollfs("scrub", "start", cluster.get_path(0), "--repair", "--wait")
        if os.listxattr(path):
            return 2
        print(f"mode: {os.stat(path).st_mode & 0o777:04o}")
        actual = read_as_member(cluster)
    print(f"data that a member of the group reads: expected={b''!r} actual={actual!r}")
    return int(actual != b"")


if __name__ == "__main__":
    exit_with_verdict(main)
