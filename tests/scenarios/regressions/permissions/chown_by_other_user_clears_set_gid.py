"""chown(path, -1, -1) by another user does not clear set-group-ID.

The same call on tmpfs gives the expected result. --control uses mode 2610 instead of 2600.
"""

import errno
import multiprocessing
import os
import sys

from fault_cluster import Cluster, exit_with_verdict, write_file

MODE, USER_ID = 0o2610 if "--control" in sys.argv else 0o2600, 4001


def call_chown(path: str) -> str:
    os.setgroups([])
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    try:
        os.chown(path, -1, -1)
    except OSError as error:
        return errno.errorcode[error.errno]
    return "success"


def get_outcome(path: str) -> tuple[str, str]:
    write_file(path, b"data")
    os.chmod(path, MODE)
    with multiprocessing.Pool(1) as pool:
        return pool.apply(call_chown, (path,)), oct(os.stat(path).st_mode)


def main() -> int:
    with Cluster(1) as cluster:
        os.chmod(cluster.directory, 0o755)
        expected = get_outcome(f"{cluster.directory}/local_file")
        actual = get_outcome(cluster.get_path(0, "file"))
    print(f"result and mode: expected {expected}, actual {actual}")
    return int(actual[1] != expected[1])


if __name__ == "__main__":
    exit_with_verdict(main)
