"""link succeeds while another node keeps replacing its source, which is a symbolic link.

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
        os.symlink("release", f"{path}.tmp")
        os.rename(f"{path}.tmp", path)


def main() -> int:
    with Cluster(2) as cluster:
        os.symlink("release", cluster.get_path(0, "latest"))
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
