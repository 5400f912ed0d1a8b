"""link succeeds while another node keeps replacing its source.

--control replaces another name.
"""

import multiprocessing
import os
import sys

from fault_cluster import Cluster, exit_with_verdict, get_time

IS_CONTROL = "--control" in sys.argv
DURATION_S = 5 if IS_CONTROL else 25


def replace_repeatedly(path: str) -> None:
    while True:
        os.mknod(f"{path}.tmp")
        os.rename(f"{path}.tmp", path)


def links_replacement_of_descriptor(cluster: Cluster) -> bool:
    """A source that is given as a descriptor has no name to follow."""
    for name in ("old", "new"):
        os.mknod(cluster.get_path(1, name))
    descriptor = os.open(cluster.get_path(0, "old"), os.O_PATH)
    os.rename(cluster.get_path(1, "new"), cluster.get_path(1, "old"))
    try:
        # With src_dir_fd, Python calls linkat() with AT_SYMLINK_FOLLOW.
        os.link(f"/proc/self/fd/{descriptor}", cluster.get_path(0, "copy"), src_dir_fd=descriptor)
    except FileNotFoundError:
        return False
    finally:
        os.close(descriptor)
    return True


def main() -> int:
    with Cluster(2) as cluster:
        if links_replacement_of_descriptor(cluster):
            print("link of the descriptor of a replaced file: expected ENOENT, actual success")
            return 1
        os.mknod(cluster.get_path(0, "latest"))
        replaced_path = cluster.get_path(1, "other" if IS_CONTROL else "latest")
        writer = multiprocessing.Process(
            target=replace_repeatedly, args=(replaced_path,), daemon=True
        )
        writer.start()
        call_count, failure_count, deadline = 0, 0, get_time() + DURATION_S
        while failure_count < 10 and get_time() < deadline:
            call_count += 1
            try:
                os.link(cluster.get_path(0, "latest"), cluster.get_path(0, f"link{call_count}"))
            except FileNotFoundError:
                failure_count += 1
        assert writer.is_alive(), f"the writer ended with exitcode={writer.exitcode}"
        writer.kill()
        writer.join()
    print(f"ENOENT in {call_count} link calls: expected 0, actual {failure_count}")
    return int(failure_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
