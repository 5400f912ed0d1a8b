"""An evicted node rejoins although the newest view record is damaged.

That view records the unmount of another node. --control leaves the record intact.
"""

import struct
import subprocess
import sys
import time

from disk_image import SECTOR_SIZE, access_image
from fault_cluster import MIB, Cluster, exit_with_verdict, get_time, write_file

VIEW_MAGIC, VIEW_EPOCH_OFFSET = b"ROLLVIEW", 24


def wait_for_member_count(cluster: Cluster, node: int, member_count: int) -> None:
    deadline = get_time() + 60
    while get_time() < deadline:
        status = cluster.get_status(node)
        if status and len(status["members"]) == member_count and not status["recoveries"]:
            return
        time.sleep(0.2)
    raise RuntimeError(f"no view with member_count={member_count}")


def damage_newest_view(cluster: Cluster) -> None:
    chunk = access_image(cluster, 0, 2 * MIB)
    offset = max(
        (start for start in range(0, 2 * MIB, SECTOR_SIZE) if chunk.startswith(VIEW_MAGIC, start)),
        key=lambda start: struct.unpack_from("<Q", chunk, start + VIEW_EPOCH_OFFSET),
    )
    access_image(cluster, offset, data=bytes(SECTOR_SIZE))


def main() -> int:
    with Cluster(3) as cluster:
        roles = [status["is_coordinator"] for status in cluster.wait_until_healthy()]
        evicted, leaving, coordinator = sorted(range(3), key=lambda node: roles[node])
        write_file(cluster.get_path(coordinator, "file"), b"data")
        cluster.control_node(evicted, "pause")
        wait_for_member_count(cluster, coordinator, 2)
        cluster.control_node(leaving, "stop")
        wait_for_member_count(cluster, coordinator, 1)
        if "--control" not in sys.argv:
            damage_newest_view(cluster)
        cluster.control_node(evicted, "resume")
        path = cluster.get_path(evicted, "file")
        result = subprocess.run(["cat", path], capture_output=True, timeout=100)
        status = cluster.get_status(evicted) or {}
    print(f"expected b'data', actual {result.stdout or result.stderr}; state={status.get('state')}")
    return int(result.stdout != b"data")


if __name__ == "__main__":
    exit_with_verdict(main)
