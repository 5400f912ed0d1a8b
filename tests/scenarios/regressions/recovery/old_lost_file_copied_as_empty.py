"""No program copies a file as empty if release 1.3.0 has lost all of its deferred writes.

That also holds in a snapshot. Each way of the manual ends the mark, and a write does not.
"""

import errno
import os
import subprocess

from empty_lost_files import lose_first_writes, start_old_cluster
from fault_cluster import exit_with_verdict, read_file, run_rollfs, write_file
from uncommitted_changes import get_error

COPY_COMMANDS = (
    "cat frame",
    "tar -c frame",
    "ls -l && tar -c frame",
    "rsync frame $COPY",
    "cp frame $COPY",
    'python3 -c \'import os, shutil; shutil.copyfile("frame", os.environ["COPY"])\'',
)


def list_successful_copies(directory: str, copy_path: str) -> list[str]:
    options = {"cwd": directory, "env": os.environ | {"COPY": copy_path}, "capture_output": True}
    return [
        command
        for command in COPY_COMMANDS
        if subprocess.run(command, shell=True, check=False, **options).returncode == 0
    ]


def main() -> int:
    with start_old_cluster() as cluster:
        lose_first_writes(cluster, "frame", "accepted", "truncated", "overwritten", "appended")
        os.chdir(cluster.get_path(0))
        if get_error(read_file, "frame") != errno.EIO:
            return 2
        run_rollfs("snapshot", "create", cluster.get_path(0), "monday")
        actual: dict[str, object] = {
            directory: list_successful_copies(directory, cluster.get_path(0, "copy"))
            for directory in (".", ".snapshots/monday")
        }
        for name in os.listdir():
            os.stat(name)
        subprocess.run(["sync", "accepted"], check=False, capture_output=True)
        write_file("truncated", b"new")
        for name, flags in (("overwritten", 0), ("appended", os.O_APPEND)):
            descriptor = os.open(name, os.O_WRONLY | flags)
            os.write(descriptor, b"new")
            actual[f"close of {name}"] = get_error(os.close, descriptor)
        for name in ("accepted", "truncated", "overwritten", "appended"):
            actual[name] = os.stat(name).st_size, get_error(read_file, name) or read_file(name)
        os.chdir("/")
    expected = {
        ".": [],
        ".snapshots/monday": [],
        "accepted": (0, b""),
        "truncated": (3, b"new"),
        "overwritten": (3, errno.EIO),
        "close of overwritten": errno.EIO,
        "close of appended": 0,
        "appended": (3, errno.EIO),
    }
    print(f"{expected=}\n{actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
