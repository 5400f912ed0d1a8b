"""On disk format 1 too, a job that exits with status 0 has its stores, or its readers get EIO.

Its node loses the disk path, and is evicted. `sync FILE` then accepts the loss.
"""

import subprocess

from fault_cluster import ControlledCluster, exit_with_verdict, read_file
from regressions.mapping.lost_stores_readable_before_rejoin import DATA, run_fault


def main() -> int:
    with ControlledCluster(3, arguments=["--format", 1]) as cluster:
        actual = run_fault(cluster, "disk", "frame")
        subprocess.run(["sync", cluster.get_path(2, "frame")], check=False)
        assert len(read_file(cluster.get_path(0, "frame"))) == len(DATA)
    print(f"result of the job before and after the rejoin: expected=not lost {actual=}")
    return int("lost" in actual)


if __name__ == "__main__":
    exit_with_verdict(main)
