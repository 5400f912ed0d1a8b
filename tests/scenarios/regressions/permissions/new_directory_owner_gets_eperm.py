"""After a remote chown, the new owner can use a descriptor of a directory, also one with O_PATH.

--control calls chown on the node of the descriptors.
"""

import errno
import os
import sys

from fault_cluster import Cluster, exit_with_verdict

NEW_OWNER = 61002


def main() -> int:
    with Cluster(2) as cluster:
        os.mkdir(cluster.get_path(0, "directory"))
        directory = os.open(cluster.get_path(1, "directory"), os.O_RDONLY)
        root = os.open(cluster.get_path(1), os.O_PATH)
        targets, errors = {"directory": directory, ".": f"/proc/self/fd/{root}"}, {}
        for name in targets:
            os.chown(cluster.get_path(1 if "--control" in sys.argv else 0, name), NEW_OWNER, -1)
        os.seteuid(NEW_OWNER)
        for name, target in targets.items():
            try:
                os.chmod(target, 0o750)
            except OSError as error:
                errors[name] = errno.errorcode[error.errno]
        os.seteuid(0)
        os.close(directory)
        os.close(root)
    print(f"failed chmod calls of the new owner: expected none, actual {errors or 'none'}")
    return int(bool(errors))


if __name__ == "__main__":
    exit_with_verdict(main)
