"""An ordinary user of a rootless container may remove and chown their own files in its overlay.

The container maps 10 IDs. Its user 1 owns a sticky directory of the lower layer, with two files,
and a set-user-ID file. --control puts the layers on tmpfs.
"""

import ctypes
import multiprocessing
import os
import subprocess
import sys
import tempfile
from multiprocessing.connection import Connection
from pathlib import Path

from fault_cluster import Cluster, exit_with_verdict

CLONE_NEWNS, CLONE_NEWUSER, FIRST_ID = 0x20000, 0x10000000, 100000
COMMANDS = [
    "mv sticky/first sticky/renamed",
    "chmod 600 sticky/second && rm sticky/second",
    "touch sticky/new && chmod 600 sticky/new && rm sticky/new",
    "chown '' program",
    "chgrp 1 program",
]


def run_container(root: str, connection: Connection) -> None:
    libc = ctypes.CDLL(None)
    assert libc.unshare(CLONE_NEWUSER | CLONE_NEWNS) == 0, "unshare failed"
    connection.send(None)
    connection.recv()
    os.setgid(0)
    os.setuid(0)
    os.makedirs(f"{root}/lower/sticky")
    modes = {"sticky/first": 0o644, "sticky/second": 0o644, "program": 0o4755, "sticky": 0o1777}
    for name, mode in modes.items():
        path = Path(root, "lower", name)
        path.touch()
        os.chown(path, 1, 1)
        path.chmod(mode)
    for name in ("upper", "work", "merged"):
        os.mkdir(f"{root}/{name}")
    layers = "lowerdir=lower,upperdir=upper,workdir=work,userxattr"
    subprocess.run(["mount", "-t", "overlay", "-o", layers, "none", "merged"], cwd=root, check=True)
    options = {"cwd": f"{root}/merged", "user": 1, "group": 1, "capture_output": True, "text": True}
    results = [subprocess.run(command, shell=True, **options) for command in COMMANDS]
    connection.send([result.stderr.strip() for result in results])


def main() -> int:
    with Cluster(1) as cluster, tempfile.TemporaryDirectory() as reference:
        root = reference if "--control" in sys.argv else cluster.get_path(0)
        os.chmod(cluster.directory, 0o755)
        os.chown(root, FIRST_ID, FIRST_ID)
        os.chmod(root, 0o755)
        connection, child_connection = multiprocessing.Pipe()
        container = multiprocessing.Process(target=run_container, args=(root, child_connection))
        container.start()
        child_connection.close()
        connection.recv()
        for name in ("uid_map", "gid_map"):
            Path(f"/proc/{container.pid}/{name}").write_text(f"0 {FIRST_ID} 10")
        connection.send(None)
        errors = connection.recv()
        container.join()
    for command, error in zip(COMMANDS, errors, strict=True):
        print(f"{command}: {error or 'success'}")
    return int(any(errors))


if __name__ == "__main__":
    exit_with_verdict(main)
