"""A file whose links are all inside a directory quota is bound by it.

The file once had a link in another tree, whose quota has been deleted since. `quota set` on its
directory then skips it, so it grows without a limit. --control omits the earlier quota.
"""

import errno
import json
import os
import sys

from fault_cluster import MIB, Cluster, exit_with_verdict, run_rollfs, write_file
from uncommitted_changes import get_error


def main() -> int:
    with Cluster(1, "256M") as cluster:
        root = cluster.get_path(0)
        for name in ("old", "new"):
            os.mkdir(f"{root}/{name}")
        write_file(f"{root}/old/asset", b"pixels")
        for name in ("first", "second"):
            os.link(f"{root}/old/asset", f"{root}/new/{name}")
        if "--control" not in sys.argv:
            run_rollfs("quota", "set", root, "--path", f"{root}/old", "--capacity", "100M")
        os.unlink(f"{root}/old/asset")
        if "--control" not in sys.argv:
            run_rollfs("quota", "delete", root, "--path", f"{root}/old")
        run_rollfs("quota", "set", root, "--path", f"{root}/new", "--capacity", "1M")
        error = get_error(write_file, f"{root}/new/first", bytes(8 * MIB), "ab")
        error = error or get_error(write_file, f"{root}/new/first", bytes(8 * MIB), "ab")
        quota = json.loads(run_rollfs("quota", "get", root, "--path", "new", "--json").stdout)
        size = os.stat(f"{root}/new/first").st_size
    print(f"expected EDQUOT and 2 inodes, actual {error=} {size=} {quota=}")
    return int(error != errno.EDQUOT or quota["used_inodes"] != 2)


if __name__ == "__main__":
    exit_with_verdict(main)
