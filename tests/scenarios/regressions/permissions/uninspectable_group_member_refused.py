"""Outside the daemon's PID namespace, a remote chmod of other bits fails no call of a group member.

Both modes permit each call. --control runs the daemon in the PID namespace of the caller.
"""

import contextlib
import errno
import itertools
import multiprocessing
import os
import subprocess
import sys
import time
from collections.abc import Iterator

from fault_cluster import BINARY, Cluster, exit_with_verdict, read_file, write_file

IS_CONTROL = "--control" in sys.argv


@contextlib.contextmanager
def mount_node(cluster: Cluster) -> Iterator[str]:
    """Yields the mountpoint of a new node, which has its own PID namespace unless IS_CONTROL."""
    url = read_file(f"{cluster.directory}/logs/disk.log").split()[2].decode()
    mountpoint = f"{cluster.directory}/container"
    os.mkdir(mountpoint)
    prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child"]
    daemon = subprocess.Popen(
        [*prefix, BINARY, "mount", url, mountpoint, "--foreground"],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    try:
        assert "mounted" in daemon.stdout.readline(), f"the mount of {mountpoint} failed"
        yield mountpoint
    finally:
        subprocess.run(["umount", "--lazy", mountpoint], timeout=30)
        with contextlib.suppress(subprocess.TimeoutExpired):
            daemon.wait(20)
        daemon.kill()


def alternate_modes(path: str) -> None:
    for mode, directory_mode in itertools.cycle(((0o660, 0o770), (0o670, 0o775), (0o760, 0o3770))):
        os.chmod(path, directory_mode if path.endswith(".d") else mode)


def collect_errors(path: str, calls: list[tuple]) -> set[str]:
    os.setgroups([5000])
    os.setgid(4001)
    os.setuid(4001)
    errors = set()
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        for function, *arguments in calls:
            try:
                function(path, *arguments)
            except OSError as error:
                errors.add(f"{function.__name__}: {errno.errorcode[error.errno]}")
    return errors


def main() -> int:
    with Cluster(1) as cluster, mount_node(cluster) as mountpoint:
        os.chmod(cluster.directory, 0o755)
        path = cluster.get_path(0, "file")
        write_file(path, b"data")
        os.chown(path, 0, 5000)
        os.chmod(path, 0o660)
        os.mkdir(f"{path}.d")
        os.chown(f"{path}.d", 0, 5000)
        os.chmod(f"{path}.d", 0o770)
        errors = set()
        for target, name, calls in (
            (path, "file", [(read_file,), (os.truncate, 1), (os.utime,)]),
            (f"{path}.d", "file.d/new", [(os.mknod,), (os.unlink,)]),
        ):
            owner = multiprocessing.Process(target=alternate_modes, args=(target,), daemon=True)
            owner.start()
            with multiprocessing.Pool(1) as pool:
                errors |= pool.apply(collect_errors, (f"{mountpoint}/{name}", calls))
            owner.kill()
            owner.join()
    print(f"errors: expected none, actual {sorted(errors)}")
    return int(bool(errors))


if __name__ == "__main__":
    exit_with_verdict(main)
