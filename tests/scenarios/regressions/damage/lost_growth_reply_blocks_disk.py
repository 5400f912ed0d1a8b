"""A local cluster can restart its disk after a growth of which `cluster grow-disk` has not learned.

`disk grow` has the effect of such a command, whose reply was lost.
"""

from disk_image import get_disk_url
from fault_cluster import Cluster, exit_with_verdict, run_rollfs


def main() -> int:
    with Cluster(1, "128M") as cluster:
        run_rollfs("disk", "grow", get_disk_url(cluster), "--size", "256M")
    result = cluster.fsck_result
    print(f"exit status of cluster fsck: expected=0 actual={result.returncode} {result.stderr}")
    return int(result.returncode != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
