"""After another node's rename, /proc/PID/fd has the new path of an open file."""

import os

from fault_cluster import Cluster, exit_with_verdict


def main() -> int:
    with Cluster(2) as cluster, open(cluster.get_path(0, "old"), "wb") as file:
        os.rename(cluster.get_path(1, "old"), cluster.get_path(1, "new"))
        expected, actual = cluster.get_path(0, "new"), os.readlink(f"/proc/self/fd/{file.fileno()}")
    print(f"path: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
