"""After a remote chown, the new owner can use an O_PATH descriptor of a regular file.

--control calls chown on the node of the descriptors.
"""

import errno
import os
import sys

from fault_cluster import Cluster, exit_with_verdict

NEW_OWNER = 61002


def main() -> int:
    with Cluster(2) as cluster:
        os.mknod(cluster.get_path(0, "file"))
        file = os.open(cluster.get_path(1, "file"), os.O_PATH)
        targets, errors = {"file": f"/proc/self/fd/{file}"}, {}
        for name in targets:
            os.chown(cluster.get_path(1 if "--control" in sys.argv else 0, name), NEW_OWNER, -1)
        os.seteuid(NEW_OWNER)
        for name, target in targets.items():
            try:
                os.chmod(target, 0o750)
            except OSError as error:
                errors[name] = errno.errorcode[error.errno]
        os.seteuid(0)
        os.close(file)
    print(f"failed chmod calls of the new owner: expected none, actual {errors or 'none'}")
    return int(bool(errors))


if __name__ == "__main__":
    exit_with_verdict(main)
