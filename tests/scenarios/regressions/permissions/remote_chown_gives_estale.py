"""While another node changes the owner of a file with an ACL, a permitted user gets no ESTALE.

Every state permits each call. --control repeats the same owner.
"""

import collections
import errno
import itertools
import multiprocessing
import os
import struct
import sys

from fault_cluster import Cluster, exit_with_verdict, read_file, write_file

OWNER_IDS = (4002, 4002) if "--control" in sys.argv else (4002, 4003)
USER_ID, CALL_COUNT, ACL_TAGS = 4001, 100, (1, 2, 4, 16, 32)


def alternate_owners(paths: list[str]) -> None:
    for owner_id in itertools.cycle(OWNER_IDS):
        for path in paths:
            os.chown(path, owner_id, owner_id)


def count_errors(directory: str, descriptor: int) -> collections.Counter[str]:
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    calls = ((read_file, f"{directory}/file"), (os.fchdir, descriptor), (os.utime, descriptor))
    error_counts: collections.Counter[str] = collections.Counter()
    for function, argument in calls * CALL_COUNT:
        try:
            function(argument)
        except OSError as error:
            error_counts[f"{function.__name__}: {errno.errorcode[error.errno]}"] += 1
    return error_counts


def main() -> int:
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", tag, 7, USER_ID) for tag in ACL_TAGS)
    with Cluster(2, arguments=("--acl",)) as cluster:
        os.chmod(cluster.directory, 0o755)
        paths = [cluster.get_path(0, "directory"), cluster.get_path(0, "directory/file")]
        os.mkdir(paths[0])
        write_file(paths[1], b"data")
        for path in paths:
            os.setxattr(path, "system.posix_acl_access", acl)
        directory = cluster.get_path(1, "directory")
        descriptor = os.open(directory, os.O_RDONLY)
        administrator = multiprocessing.Process(target=alternate_owners, args=(paths,), daemon=True)
        administrator.start()
        with multiprocessing.Pool(1) as pool:
            error_counts = pool.apply(count_errors, (directory, descriptor))
        administrator.kill()
        administrator.join()
        os.close(descriptor)
    print(f"errors in {CALL_COUNT} calls of each kind: expected none, actual {dict(error_counts)}")
    return int(bool(error_counts))


if __name__ == "__main__":
    exit_with_verdict(main)
