"""After the death of a node, only the holes that it may have filled through a mapping give EIO.

Each file has a synchronized block before and behind one that is a hole, or is preallocated. A job
stores to that block, and its node is killed. Another job only loads it, and its daemon crashes.
"""

import errno
import os
import subprocess
from multiprocessing.connection import Connection

from fault_cluster import KIB, ControlledCluster, exit_with_verdict, read_file, write_file
from regressions.mapping.exit_hides_lost_stores import start_process
from shared_mapping import map_file

BLOCK_SIZE = 4 * KIB
BLOCK = b"s" * BLOCK_SIZE
ACCEPTED_DATA = BLOCK + bytes(BLOCK_SIZE) + BLOCK


def create_file(path: str) -> None:
    write_file(path, BLOCK)
    with open(path, "r+b", buffering=0) as file:
        if path.endswith("preallocated"):
            os.posix_fallocate(file.fileno(), BLOCK_SIZE, BLOCK_SIZE)
        os.pwrite(file.fileno(), BLOCK, 2 * BLOCK_SIZE)
        os.fsync(file.fileno())


def use_hole(path: str, connection: Connection) -> None:
    mapping = map_file(os.open(path, os.O_RDWR), len(ACCEPTED_DATA))
    assert mapping.raw == ACCEPTED_DATA, f"the mapping of {path=} has other data"
    if not path.endswith("loaded"):
        mapping[BLOCK_SIZE] = b"x"
    connection.send("mapped")
    connection.recv()


def read_blocks(path: str) -> list[bytes | str]:
    """Reads from each block to the end. Such a read ends before a lost hole."""
    results: list[bytes | str] = []
    with open(path, "rb", buffering=0) as file:
        for offset in range(0, len(ACCEPTED_DATA), BLOCK_SIZE):
            try:
                results.append(os.pread(file.fileno(), len(ACCEPTED_DATA), offset))
            except OSError as error:
                results.append(errno.errorcode[error.errno])
    return results


def main() -> int:
    checks = {}
    with ControlledCluster(3) as cluster:
        nodes = {"hole": 1, "preallocated": 1, "loaded": 2}
        for name in nodes:
            create_file(cluster.get_path(0, name))
        jobs = [start_process(use_hole, cluster.get_path(n, name))[0] for name, n in nodes.items()]
        cluster.control_node(1, "kill")
        cluster.control_node(1, "start")
        cluster.control_node(2, "crash")
        cluster.wait_until_healthy()
        for node in (2, 0):
            is_intact = read_file(cluster.get_path(node, "loaded")) == ACCEPTED_DATA
            checks[f"loaded file is readable on node {node}"] = is_intact
        for name in ("hole", "preallocated"):
            path = cluster.get_path(0, name)
            checks[f"only the {name} block fails"] = read_blocks(path) == [BLOCK, "EIO", BLOCK]
            for command in (["cp", path, "copy"], ["tar", "--sparse", "-cf", "archive", path]):
                result = subprocess.run(command, cwd=cluster.directory, capture_output=True)
                checks[f"{command[0]} of {name} fails"] = result.returncode != 0
            subprocess.run(["sync", path], check=False, capture_output=True)
            checks[f"sync accepts {name}"] = read_file(path) == ACCEPTED_DATA
        for job in jobs:
            job.kill()
            job.join()
    failures = [name for name, has_passed in checks.items() if not has_passed]
    print(f"failed checks: expected=[] actual={failures}")
    return int(bool(failures))


if __name__ == "__main__":
    exit_with_verdict(main)
