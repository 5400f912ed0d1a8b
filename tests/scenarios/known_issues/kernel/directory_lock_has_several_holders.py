"""An exclusive flock on a directory has one holder in the cluster."""

import os

from fault_cluster import Cluster, exit_with_verdict
from limits.directory_flock_not_exclusive import count_holders


def main() -> int:
    with Cluster(2) as cluster:
        os.mkdir(cluster.get_path(0, "directory"))
        holder_count = count_holders(cluster, "directory")
    print(f"holders: expected=1 actual={holder_count}")
    return int(holder_count != 1)


if __name__ == "__main__":
    exit_with_verdict(main)
