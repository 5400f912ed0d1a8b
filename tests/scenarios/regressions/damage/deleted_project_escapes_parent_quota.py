"""After `quota delete --project`, the tree counts toward the quota above it.

The inode of the top directory is damaged, so `quota list` shows `(project 2)`. The deletion may
fail until the online repair has recreated it. --control omits the damage.
"""

import os
import sys

from disk_image import Layout, flip_bit
from fault_cluster import Cluster, exit_with_verdict, run_rollfs
from regressions.damage.quota_set_skips_damaged_directory import is_limited


def main() -> int:
    with Cluster(1, "256M") as cluster:
        root, studio, show = (cluster.get_path(0, name) for name in ("", "studio", "studio/show"))
        os.makedirs(f"{show}/shot")
        run_rollfs("quota", "set", root, "--path", studio, "--capacity", "1M")
        run_rollfs("quota", "set", root, "--path", show, "--capacity", "1M")
        number = os.stat(show).st_ino
        cluster.control_node(0, "stop")
        if "--control" not in sys.argv:
            flip_bit(cluster, Layout(cluster).get_record_offset(number) + 100)
        cluster.control_node(0, "start")
        print(run_rollfs("quota", "list", root).stdout, end="")
        result = run_rollfs("quota", "delete", root, "--project", 2, check=False)
        run_rollfs("scrub", "start", root, "--repair", "--wait")
        if result.returncode != 0:
            assert "--repair" in result.stderr, result
            run_rollfs("quota", "delete", root, "--project", 2)
        run_rollfs("quota", "check", root, "--repair")
        actual = is_limited(f"{show}/shot")
        print(run_rollfs("quota", "list", root).stdout, end="")
    print(f"2 MiB below a limit of 1 MiB give EDQUOT: expected=True {actual=}")
    return int(not actual)


if __name__ == "__main__":
    exit_with_verdict(main)
