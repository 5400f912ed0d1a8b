"""A listing that stalls in the kernel after its reply leaves no old name or attribute.

Node 1 lists a directory into a buffer whose page is on a second volume with a paused disk. Node 0
meanwhile changes one listed file, removes another and adds a third.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from fault_cluster import Cluster, exit_with_verdict, get_time, write_file

LISTER_SOURCE = """
import ctypes, mmap, os, sys
page = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, mmap.MAP_PRIVATE)
buffer = (ctypes.c_char * len(page)).from_buffer(page)
directory = os.open(sys.argv[2], os.O_DIRECTORY)
os.read(0, os.write(1, b"\\n"))
sys.exit(ctypes.CDLL(None).getdents64(directory, buffer, len(page)) <= 0)
"""
NAMES = ("changed", "removed", "added")


def read_modes(directory: str) -> tuple[str, ...]:
    paths = [Path(directory, name) for name in NAMES]
    return tuple(oct(path.stat().st_mode) if path.exists() else "absent" for path in paths)


def main() -> int:
    with Cluster(1, arguments=("-o", "hard")) as buffers, Cluster(2) as cluster:
        write_file(buffers.get_path(0, "page"), bytes(8192))
        buffers.control_node(0, "stop")  # Empties the cache.
        buffers.control_node(0, "start", "-o", "hard")
        remote, local = (cluster.get_path(node, "directory") for node in (0, 1))
        os.mkdir(remote)
        for name in NAMES[:2]:
            os.mknod(f"{remote}/{name}", 0o644)
        time.sleep(3)  # Only the listing of a stable directory is cached.
        command = [sys.executable, "-c", LISTER_SOURCE, buffers.get_path(0, "page"), local]
        lister = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        lister.stdout.readline()
        buffers.inject_fault("pause-disk", "--duration", "5s")
        lister.stdin.write(b"\n")
        time.sleep(1)
        print(f"the lister waits in {Path(f'/proc/{lister.pid}/wchan').read_text()}")
        os.chmod(f"{remote}/changed", 0o600)
        os.unlink(f"{remote}/removed")
        os.mknod(f"{remote}/added", 0o600)
        assert lister.wait(60) == 0, "getdents64 failed"
        actual, deadline = set(), get_time() + 1.5
        while not actual or get_time() < deadline:
            actual.add(read_modes(local))
    expected = {("0o100600", "absent", "0o100600")}
    print(f"modes of {NAMES}: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
