"""In a rootless overlay, a chmod of a copied-up file applies to its new hard link too.

User 1 of the container links a file of the lower layer and makes it private. User 2 then uses the
link, and so does user 1 before and after a chown. --control puts the layers on tmpfs.
"""

import ctypes
import multiprocessing
import os
import subprocess
import sys
import tempfile
from collections.abc import Callable, Sequence
from multiprocessing.connection import Connection
from pathlib import Path

from fault_cluster import Cluster, exit_with_verdict

CLONE_NEWNS, CLONE_NEWUSER, FIRST_ID = 0x20000, 0x10000000, 100000


def run_as_user(user_id: int, command: str) -> bool:
    return subprocess.call(command, shell=True, user=user_id, group=user_id, extra_groups=[]) == 0


def has_same_permissions() -> bool:
    assert run_as_user(1, "chmod 600 file"), "chmod failed"
    truncation = "/usr/bin/python3 -c 'import os; os.truncate(\"link\", 0)'"
    actual = [run_as_user(2, command) for command in ("echo >>link", "cat link", truncation)]
    actual.append(run_as_user(1, "cat link"))
    os.chown("file", 3, 3)
    actual += [run_as_user(1, command) for command in ("chmod 666 link", "chgrp 1 link")]
    expected = [False, False, False, True, False, False]
    print(f"success of the calls: {expected=} {actual=}")
    return actual == expected and Path("file").read_text() == "data"


def run_container(root: str, connection: Connection, check: Callable[[], bool]) -> None:
    libc = ctypes.CDLL(None)
    assert libc.unshare(CLONE_NEWUSER | CLONE_NEWNS) == 0, "unshare failed"
    connection.send(None)
    connection.recv()
    os.setgid(0)
    os.setuid(0)
    os.makedirs(f"{root}/lower/home")
    Path(root, "lower/home/file").write_text("data")
    for name, mode in (("home", 0o755), ("home/file", 0o666)):
        os.chown(f"{root}/lower/{name}", 1, 1)
        os.chmod(f"{root}/lower/{name}", mode)
    for name in ("upper", "work", "merged"):
        os.mkdir(f"{root}/{name}")
    layers = "lowerdir=lower,upperdir=upper,workdir=work,userxattr"
    subprocess.run(["mount", "-t", "overlay", "-o", layers, "none", "merged"], cwd=root, check=True)
    os.chdir(f"{root}/merged/home")
    assert run_as_user(1, "ln file link && test -e link"), "ln failed"
    connection.send(check())


def check_link(check: Callable[[], bool], mount_arguments: Sequence[str] = ()) -> int:
    """Calls `check` as root of the container, in the directory of `file` and `link`."""
    with (
        Cluster(1, arguments=mount_arguments) as cluster,
        tempfile.TemporaryDirectory() as reference,
    ):
        root = reference if "--control" in sys.argv else cluster.get_path(0)
        os.chmod(cluster.directory, 0o755)
        os.chown(root, FIRST_ID, FIRST_ID)
        os.chmod(root, 0o755)
        connection, child_connection = multiprocessing.Pipe()
        arguments = (root, child_connection, check)
        container = multiprocessing.Process(target=run_container, args=arguments)
        container.start()
        child_connection.close()
        connection.recv()
        for name in ("uid_map", "gid_map"):
            Path(f"/proc/{container.pid}/{name}").write_text(f"0 {FIRST_ID} 10")
        connection.send(None)
        is_right = connection.recv()
        container.join()
    return int(not is_right)


if __name__ == "__main__":
    exit_with_verdict(lambda: check_link(has_same_permissions))
