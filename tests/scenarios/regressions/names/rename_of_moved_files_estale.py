"""rename() succeeds if another node has moved both of its files before.

With --control, the same node moves them.
"""

import os
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, write_file

PAIR_COUNT = 200
IDLE_DURATION = 11  # The kernel may cache the names of a directory that is stable for 10 s.


def main() -> int:
    moving_node = 0 if "--control" in sys.argv else 1
    names = [f"{index}{suffix}" for index in range(PAIR_COUNT) for suffix in ("", ".new")]
    errors = []
    with Cluster(2) as cluster:
        for directory in ("incoming", "done"):
            os.mkdir(cluster.get_path(1, directory))
        for name in names:
            write_file(cluster.get_path(1, f"incoming/{name}"), b"frame")
        for delay in (0, IDLE_DURATION):
            time.sleep(delay)
            for name in os.listdir(cluster.get_path(0, "incoming")):
                os.stat(cluster.get_path(0, f"incoming/{name}"))
        root = cluster.get_path(moving_node)
        for name in names:
            os.rename(f"{root}/incoming/{name}", f"{root}/done/{name}")
        for index in range(PAIR_COUNT):
            target = cluster.get_path(0, f"done/{index}")
            try:
                os.rename(f"{target}.new", target)
            except OSError as error:
                errors.append(error.strerror)
    print(f"{len(errors)} of {PAIR_COUNT} renames failed: {set(errors)}")
    return int(bool(errors))


if __name__ == "__main__":
    exit_with_verdict(main)
