"""Shows that under protocol 1.1 the position after an uncontended append is wrong.

There is no fault. --control stays at protocol 1.2.
"""

import sys

from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file


def main() -> int:
    with Cluster(2) as cluster:
        if "--control" not in sys.argv:
            run_rollfs("upgrade", "rollback", cluster.get_path(0))
        with open(cluster.get_path(0, "log"), "a+b", buffering=0) as log:
            positions = []
            for _ in range(5):
                write_file(cluster.get_path(1, "log"), bytes(1000), "ab")
                log.write(bytes(1000))
                positions.append(log.tell())
    expected = [2000, 4000, 6000, 8000, 10000]
    print(f"positions after the appends: expected={expected} actual={positions}")
    return int(positions != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
