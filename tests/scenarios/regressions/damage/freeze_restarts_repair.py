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

BUCKET_TYPE, DIRECTORY_COUNT, FREEZE_INTERVAL, TIMEOUT = 10, 6000, 4, 120


def main() -> int:
    with Cluster(2, "1G", ["-o", "cache_size=16M"]) as cluster:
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
        cluster.inject_fault("slow-disk", "--latency", "20ms")
        run_rollfs("scrub", "start", root, "--repair")
        start_time, state = get_time(), "running"
        while state == "running" and get_time() < start_time + TIMEOUT:
            time.sleep(FREEZE_INTERVAL)
            if "--control" not in sys.argv:
                run_rollfs("freeze", root, "--timeout", f"{TIMEOUT}s")
                run_rollfs("thaw", root)
            state = json.loads(run_rollfs("scrub", "status", root, "--json").stdout)["state"]
        print(f"scrub: expected=finished actual={state} after {get_time() - start_time:.0f} s")
        cluster.inject_fault("heal")
    return int(state != "finished")


if __name__ == "__main__":
    exit_with_verdict(main)
