"""After `umount --force`, sendfile fails or includes another node's append."""

import contextlib
import os
import subprocess

from fault_cluster import MIB, Cluster, exit_with_verdict, write_file

SIZE = 1000


def main() -> int:
    with Cluster(3) as cluster:
        write_file(cluster.get_path(0, "log"), bytes(SIZE))
        source, target = os.open(cluster.get_path(1, "log"), os.O_RDONLY), os.memfd_create("copy")
        assert os.sendfile(target, source, 0, MIB) == SIZE, "the first copy was short"
        subprocess.run(["umount", "--force", cluster.get_path(1)], timeout=30)  # Gives EBUSY.
        write_file(cluster.get_path(0, "log"), bytes(SIZE), "ab")
        actual = None
        with contextlib.suppress(OSError):
            actual = os.sendfile(target, source, SIZE, MIB)
        with contextlib.suppress(OSError):
            os.close(source)
    print(f"appended bytes copied: expected={SIZE} or an error {actual=}")
    return int(actual not in (SIZE, None))


if __name__ == "__main__":
    exit_with_verdict(main)
