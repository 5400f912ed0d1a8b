"""An online repair finishes although short freezes recur.

A repair of one directory takes about 25 s on a slow disk. A freeze with an immediate thaw follows
every 4 s. --control omits the freezes.
"""

import json
import os
import sys
import time

from disk_image import SECTOR_SIZE, Layout, access_image
from fault_cluster import Cluster, exit_with_verdict, get_time, run_rollfs

BUCKET_TYPE, DIRECTORY_COUNT, FREEZE_INTERVAL, TIMEOUT = 10, 6000, 4, 60


def start_slow_repair(cluster: Cluster, latency: str) -> None:
    root = cluster.get_path(0)
    os.makedirs(f"{root}/damaged/child")
    offset = Layout(cluster).get_record_offset(os.stat(f"{root}/damaged/child").st_ino - 1)
    for index in range(DIRECTORY_COUNT):
        os.mkdir(f"{root}/{index}")
    for node in range(2):
        cluster.control_node(node, "stop")
    assert access_image(cluster, offset + 4, 1)[0] == BUCKET_TYPE
    access_image(cluster, offset, data=bytes(SECTOR_SIZE))
    for node in range(2):
        cluster.control_node(node, "start")
    cluster.inject_fault("slow-disk", "--latency", latency)
    run_rollfs("scrub", "start", root, "--repair")


def read_scrub_status(root: str) -> dict:
    return json.loads(run_rollfs("scrub", "status", root, "--json").stdout)


def is_repaired(root: str) -> bool:
    status = read_scrub_status(root)
    actual = (status["state"], status["repair_count"], status["damaged_files"])
    print(f"state, repair_count and damaged_files: expected=('finished', 1, []) {actual=}")
    return actual == ("finished", 1, []) and len(os.listdir(f"{root}/damaged")) == 1


def main() -> int:
    with Cluster(2, "1G", ["-o", "cache_size=16M"]) as cluster:
        root = cluster.get_path(0)
        start_slow_repair(cluster, "20ms")
        deadline, damaged_count = get_time() + TIMEOUT, 0
        while (status := read_scrub_status(root))["state"] == "running" and get_time() < deadline:
            damaged_count += bool(status["damaged_files"])
            if "--control" not in sys.argv:
                run_rollfs("freeze", root)
                run_rollfs("thaw", root)
            time.sleep(FREEZE_INTERVAL)
        print(f"{damaged_count=}, with {deadline - get_time():.0f} s left")
        assert damaged_count > 0, "no freeze has met the repair"
        is_correct = is_repaired(root)
        cluster.inject_fault("heal")
    return int(not is_correct)


if __name__ == "__main__":
    exit_with_verdict(main)
