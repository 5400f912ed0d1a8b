"""The scratch file of a dead node causes no EDQUOT for the job that is repeated on another node.

Node 1 has an open, unlinked file of 6 MiB in a tree with a limit of 8 MiB, and is killed. Node 0
then writes 6 MiB to the empty tree. --control truncates the file before the kill.
"""

import errno
import os
import sys

from fault_cluster import MIB, ControlledCluster, exit_with_verdict, run_rollfs

FILE_SIZE = 6 * MIB


def try_write(path: str) -> str:
    try:
        with open(path, "wb") as file:
            file.write(bytes(FILE_SIZE))
    except OSError as error:
        return errno.errorcode[error.errno]
    return "success"


def main() -> int:
    with ControlledCluster(3, "512M") as cluster:
        os.mkdir(cluster.get_path(0, "tree"))
        run_rollfs("quota", "set", cluster.get_path(0), "--path", "/tree", "--capacity", "8M")
        scratch_path, output_path = cluster.get_path(1, "tree/old"), cluster.get_path(0, "tree/new")
        descriptor = os.open(scratch_path, os.O_RDWR | os.O_CREAT)
        os.unlink(scratch_path)
        assert os.write(descriptor, bytes(FILE_SIZE)) == FILE_SIZE, "the write was short"
        os.fsync(descriptor)
        if "--control" in sys.argv:
            os.ftruncate(descriptor, 0)
        cluster.control_node(1, "kill")
        os.closerange(descriptor, descriptor + 1)  # Ignores the error of the dead mount.
        result = try_write(output_path)
    print(
        f"write of 6 MiB to an empty tree with a limit of 8 MiB: expected=success actual={result}"
    )
    return int(result != "success")


if __name__ == "__main__":
    exit_with_verdict(main)
