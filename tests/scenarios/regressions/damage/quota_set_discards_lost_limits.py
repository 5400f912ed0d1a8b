"""`fsck --repair` restores the quota limits although `quota set` ran after record 0 was erased.

The command may fail, but then succeeds after the repair. --control omits the damage.
"""

import json
import sys

from disk_image import SECTOR_SIZE, Layout, access_image, get_disk_url
from fault_cluster import Cluster, exit_with_verdict, run_rollfs

OLD_USER_ID, NEW_USER_ID = 1000, 1001


def main() -> int:
    with Cluster(1, "256M") as cluster:
        root = cluster.get_path(0)
        run_rollfs("quota", "set", root, "--user", OLD_USER_ID, "--capacity", "2M")
        cluster.control_node(0, "stop")
        if "--control" not in sys.argv:
            access_image(cluster, Layout(cluster).get_record_offset(0), data=bytes(SECTOR_SIZE))
        cluster.control_node(0, "start")
        arguments = ("quota", "set", root, "--user", NEW_USER_ID, "--capacity", "2M")
        result = run_rollfs(*arguments, check=False)
        cluster.control_node(0, "stop")
        run_rollfs("fsck", get_disk_url(cluster), "--repair")
        cluster.control_node(0, "start")
        if result.returncode != 0:
            assert "fsck --repair" in result.stderr, result
            run_rollfs(*arguments)
        quotas = json.loads(run_rollfs("quota", "list", root, "--json").stdout)["quotas"]
    expected, actual = [OLD_USER_ID, NEW_USER_ID], sorted(quota["id"] for quota in quotas)
    print(f"users with a limit: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
