"""With `durability=close`, a killed node leaves its data or EIO, and only a writer accepts a loss.

The node has one closed file, one with an fsync before its last writes, and one without either.
"""

import errno
import os

from fault_cluster import ControlledCluster, exit_with_verdict, read_file
from uncommitted_changes import get_error

RECORD = b"r" * 1000
NOBODY = 65534


def sync_file(path: str) -> None:
    with open(path, "rb") as file:
        os.fsync(file.fileno())


def sync_as_nobody(path: str) -> int:
    if (pid := os.fork()) == 0:
        os.setgid(NOBODY)
        os.setuid(NOBODY)
        os._exit(get_error(sync_file, path) or 0)
    return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])


def run_test() -> int:
    with ControlledCluster(2, arguments=("-o", "allow_other")) as cluster:
        os.setxattr(cluster.get_path(0), "user.rollfs.durability", b"close")
        os.mkdir(cluster.get_path(1, "shot"))
        descriptors = {}
        for name in ("closed", "synced", "open", "rewritten", "synchronous"):
            flags = os.O_WRONLY | os.O_CREAT | (os.O_SYNC if name == "synchronous" else 0)
            descriptors[name] = os.open(cluster.get_path(1, f"shot/{name}"), flags, 0o644)
            for index in range(100):
                os.write(descriptors[name], RECORD)
                if name == "synced" and index == 9:
                    os.fsync(descriptors[name])
        os.close(descriptors.pop("closed"))
        cluster.control_node(1, "kill")
        for descriptor in descriptors.values():
            get_error(os.close, descriptor)

        os.chdir(cluster.get_path(0, "shot"))
        with open("synced", "rb", buffering=0) as file:
            prefix, suffix_error = file.read(50_000), get_error(file.read, 1)
        with open("rewritten", "wb") as output:
            output.write(RECORD)
        results = {
            "a closed file is complete": read_file("closed") == RECORD * 100,
            "an O_SYNC file is complete": read_file("synchronous") == RECORD * 100,
            "the data before an fsync is readable": prefix == RECORD * 10,
            "the data after it gives EIO": suffix_error == errno.EIO,
            "an open file gives EIO": get_error(read_file, "open") == errno.EIO,
            "its rename gives EIO": get_error(os.rename, "open", "final") == errno.EIO,
            "the fsync of a reader gives EIO": sync_as_nobody("open") == errno.EIO,
            "that accepts nothing": get_error(read_file, "open") == errno.EIO,
            "the fsync of a writer gives EIO": get_error(sync_file, "open") == errno.EIO,
            "that accepts the loss": get_error(os.rename, "open", "final") == 0,
            "no write is torn": read_file("final") in [RECORD * count for count in range(101)],
            "a rewritten file is usable": get_error(os.rename, "rewritten", "new") == 0,
        }
    assert cluster.fsck_result is not None
    results["fsck is clean"] = cluster.fsck_result.returncode == 0
    print(results)
    return int(not all(results.values()))


if __name__ == "__main__":
    exit_with_verdict(run_test)
