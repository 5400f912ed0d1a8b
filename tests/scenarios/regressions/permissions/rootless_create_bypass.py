"""A job in a rootless container cannot open another user's 0600 file with O_CREAT.

User 4001 on node 0 repeatedly publishes a private file in a sticky directory. User 4002 on node 1,
in a user namespace of its own, calls open(O_CREAT | O_RDWR) on the same name. If the CREATE finds
the file, only the daemon checks the permission, and it honors the CAP_DAC_OVERRIDE of that
namespace. --control does not create the user namespace.
"""

import contextlib
import ctypes
import multiprocessing
import os
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, get_time

CLONE_NEWUSER, DURATION_SECONDS, SECRET = 0x10000000, 20, b"private data of user 4001"


def switch_user(user_id: int) -> None:
    os.setgroups([])
    os.setgid(user_id)
    os.setuid(user_id)


def publish_files(directory: str, deadline: float) -> int:
    switch_user(4001)
    count = 0
    while get_time() < deadline:
        descriptor = os.open(f"{directory}/new", os.O_CREAT | os.O_WRONLY, 0o600)
        os.write(descriptor, SECRET)
        os.close(descriptor)
        with contextlib.suppress(PermissionError):
            os.rename(f"{directory}/new", f"{directory}/result")
            count += 1
            time.sleep(0.01)
            os.unlink(f"{directory}/result")
    return count


def open_files(directory: str, deadline: float) -> int:
    switch_user(4002)
    if "--control" not in sys.argv and ctypes.CDLL(None).unshare(CLONE_NEWUSER) != 0:
        raise RuntimeError("unshare(CLONE_NEWUSER) failed")
    count = 0
    while get_time() < deadline:
        with contextlib.suppress(PermissionError):
            with open(os.open(f"{directory}/result", os.O_CREAT | os.O_RDWR, 0o600), "rb") as file:
                is_foreign = file.read() == SECRET
            count += is_foreign
            if not is_foreign:
                os.unlink(f"{directory}/result")
        time.sleep(0.005)
    return count


def run_test() -> int:
    with Cluster(2) as cluster, multiprocessing.Pool(2) as pool:
        os.chmod(cluster.directory, 0o755)
        os.chmod(cluster.get_path(0), 0o1777)
        deadline = get_time() + DURATION_SECONDS
        calls = [
            pool.apply_async(function, (cluster.get_path(node), deadline))
            for node, function in enumerate((publish_files, open_files))
        ]
        file_count, read_count = (call.get(DURATION_SECONDS + 60) for call in calls)
    if file_count == 0:
        raise RuntimeError("user 4001 published no file")
    print(
        "opens of user 4001's 0600 files by user 4002: expected 0, "
        f"actual {read_count} ({file_count} files)"
    )
    return int(read_count > 0)


if __name__ == "__main__":
    exit_with_verdict(run_test)
