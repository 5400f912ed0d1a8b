"""A node lists the damage if record 0 of a volume with quota limits is erased.

The binary under test sets the limit in one run, and release 1.3.0 in the other. --control omits the
damage.
"""

import os
import sys
import time

from disk_image import SECTOR_SIZE, Layout, access_image
from fault_cluster import BINARY, Cluster, exit_with_verdict, get_time, run_rollfs, write_file

REPORT_TIMEOUT = 10


def is_damage_listed(cluster: Cluster) -> bool:
    deadline = get_time() + REPORT_TIMEOUT
    while "record 0" not in str(cluster.get_status(0)["damaged_files"]):
        if get_time() > deadline:
            return False
        time.sleep(0.2)
    return True


def has_violation(has_old_limit: bool) -> bool:
    is_damaged = "--control" not in sys.argv
    with Cluster(1, "256M", ("-o", "max_protocol=1.3")) as cluster:
        root = cluster.get_path(0)
        if has_old_limit:
            cluster.control_node(0, "stop")
            cluster.control_node(0, "start", "--binary", os.environ["ROLLFS_1_3_0_BINARY"])
        run_rollfs("quota", "set", root, "--user", 1000, "--capacity", "2M")
        if has_old_limit:
            cluster.control_node(0, "stop")
            cluster.control_node(0, "start", "--binary", BINARY)
            write_file(f"{root}/first", b"data")
            time.sleep(2)
        cluster.control_node(0, "stop")
        if is_damaged:
            access_image(cluster, Layout(cluster).get_record_offset(0), data=bytes(SECTOR_SIZE))
        cluster.control_node(0, "start")
        write_file(f"{root}/second", b"data")
        actual = [is_damage_listed(cluster)]
        cluster.control_node(0, "stop")
        cluster.control_node(0, "start")
        actual.append(is_damage_listed(cluster))
    print(f"{has_old_limit=}: listed before and after a remount: expected={is_damaged} {actual=}")
    return actual != [is_damaged] * 2


if __name__ == "__main__":
    exit_with_verdict(lambda: int(any(map(has_violation, (False, True)))))
