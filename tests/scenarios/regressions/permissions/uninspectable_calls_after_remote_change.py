"""Calls of an uninspectable root succeed after a remote chown or growth, and a daemon crash."""

import ctypes
import os
import signal
import time

from fault_cluster import Cluster, exit_with_verdict, write_file
from pid_namespace import find_daemon, mount_node

OWNER = 61002
libc = ctypes.CDLL(None, use_errno=True)  # Unlike os, it repeats no call after EINTR.
PATH_CALLS = {"chmod": (0o2750,), "chown": (OWNER + 1, -1), "utime": (None,)}
DESCRIPTOR_CALLS = {"fchmod": (0o2750,), "fchown": (OWNER + 1, -1), "futimens": (None,)}
SIZE_CALLS = {"ftruncate": (ctypes.c_long(0),), "pwrite": (b"x", 1, ctypes.c_long(0))}


def main(changes_every_owner: bool) -> int:
    errors = []

    def run_call(name: str, *arguments: object) -> None:
        if getattr(libc, name)(*arguments) < 0:
            errors.append(f"{name}: {os.strerror(ctypes.get_errno())}")

    with Cluster(1) as cluster, mount_node(cluster, is_traced=False) as mountpoint:

        def change_remotely(name: str, is_directory: bool) -> bytes:
            path, remote_path = f"{mountpoint}/{name}", cluster.get_path(0, name)
            if is_directory:
                os.mkdir(path)
            else:
                write_file(path, b"")
                write_file(remote_path, b"data", "ab")
            if changes_every_owner or not name.startswith(tuple(SIZE_CALLS)):
                os.chown(remote_path, OWNER, OWNER)
            os.stat(path)
            return path.encode()

        for is_directory in (False, True):
            for name, arguments in PATH_CALLS.items():
                run_call(name, change_remotely(f"{name}{is_directory}", is_directory), *arguments)
            for name, arguments in (
                DESCRIPTOR_CALLS | ({} if is_directory else SIZE_CALLS)
            ).items():
                path = change_remotely(f"{name}{is_directory}", is_directory)
                descriptor = os.open(path, os.O_RDONLY if is_directory else os.O_WRONLY)
                run_call(name, descriptor, *arguments)
                os.close(descriptor)

        calls = DESCRIPTOR_CALLS | SIZE_CALLS
        descriptors = {name: os.open(change_remotely(name, False), os.O_WRONLY) for name in calls}
        os.kill(find_daemon(mountpoint), signal.SIGKILL)
        time.sleep(1)
        os.statvfs(mountpoint)
        for name, descriptor in descriptors.items():
            run_call(name, descriptor, *calls[name])
            os.close(descriptor)
    print(f"errors: expected none, actual {errors}")
    return int(bool(errors))


if __name__ == "__main__":
    exit_with_verdict(lambda: main(changes_every_owner=True) or main(changes_every_owner=False))
