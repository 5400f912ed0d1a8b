"""`retained_bytes` of a snapshot is what the destruction of it and of all older ones frees."""

import json
import os

from fault_cluster import MIB, Cluster, exit_with_verdict, run_rollfs, write_file

FILE_SIZE = 8 * MIB


def main() -> int:
    with Cluster(1, "256M") as cluster:
        root = cluster.get_path(0)
        for name in ("first", "second"):
            write_file(f"{root}/{name}", bytes(FILE_SIZE))
            run_rollfs("snapshot", "create", root, name)
            os.truncate(f"{root}/{name}", 0)
        listing = json.loads(run_rollfs("snapshot", "list", root, "--json").stdout)
    actual = [snapshot["retained_bytes"] // FILE_SIZE for snapshot in listing["snapshots"]]
    print(f"retained files: expected=[1, 2] {actual=}")
    return int(actual != [1, 2])


if __name__ == "__main__":
    exit_with_verdict(main)
