"""In a rootless overlay, a chmod of a copied-up file applies to its new hard link too.

User 1 of the container links a file of the lower layer and makes it private. User 2 then appends
through the link. --control puts the layers on tmpfs.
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


def run_container(root: str, connection: Connection) -> None:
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
    command = "ln file link && test -e link && chmod 600 file"
    subprocess.run(command, shell=True, user=1, group=1, check=True)
    subprocess.run("echo ' of user 2' >>link", shell=True, user=2, group=2)
    connection.send((Path("file").read_text(), os.path.samefile("file", "link")))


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
        actual = connection.recv()
        container.join()
    expected = ("data", True)
    print(f"content and equality of st_ino: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
