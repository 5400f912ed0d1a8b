"""A write that fails with EDQUOT does not push another tree over its limit.

A file of 8 MiB had links in two trees before their quotas, and counts in `large` (8 MiB). Its link
there is removed. An append through its name in `small` (1 MiB) fails. `small` must then be within
its limit, and accept a new file. --control omits the append.
"""

import errno
import json
import os
import sys

from fault_cluster import MIB, Cluster, exit_with_verdict, run_rollfs, write_file
from uncommitted_changes import get_error


def get_used_bytes(root: str, path: str) -> int:
    return json.loads(run_rollfs("quota", "get", root, "--path", path, "--json").stdout)[
        "used_bytes"
    ]


def main() -> int:
    with Cluster(1, "256M") as cluster:
        root = cluster.get_path(0)
        for name in ("large", "small"):
            os.mkdir(f"{root}/{name}")
        write_file(f"{root}/large/file", bytes(8 * MIB))
        os.link(f"{root}/large/file", f"{root}/small/file")
        run_rollfs("quota", "set", root, "--path", "/large", "--capacity", "8M")
        run_rollfs("quota", "set", root, "--path", "/small", "--capacity", "1M")
        os.unlink(f"{root}/large/file")
        assert get_used_bytes(root, "/small") == 0, "the file counts in /small"
        if "--control" not in sys.argv:
            assert get_error(write_file, f"{root}/small/file", b"more", "ab") == errno.EDQUOT
        used_bytes = get_used_bytes(root, "/small")
        error_code = get_error(write_file, f"{root}/small/other", b"data")
    print(f"/small: expected at most {MIB} bytes and errno 0, actual {used_bytes=} {error_code=}")
    return int(used_bytes > MIB or error_code != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
