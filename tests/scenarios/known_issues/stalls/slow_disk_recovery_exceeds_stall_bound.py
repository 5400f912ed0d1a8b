"""One failure stalls the other nodes for at most 30 s, also on a slow disk.

Node 1 has written a file. The disk gets a latency of 1 s for all nodes, node 1 is killed, and
node 2 reads the file. --control omits the kill.
"""

import sys
import time

from fault_cluster import Cluster, exit_with_verdict, get_time, read_file, write_file

DATA, LATENCY, STALL_LIMIT = b"data", "1s", 30


def main() -> int:
    with Cluster(3) as cluster:
        write_file(cluster.get_path(1, "file"), DATA)
        cluster.inject_fault("slow-disk", "--latency", LATENCY)
        time.sleep(2)
        if "--control" not in sys.argv:
            cluster.control_node(1, "kill")
        start_time = get_time()
        assert read_file(cluster.get_path(2, "file")) == DATA, "the file has other data"
        duration = get_time() - start_time
        cluster.inject_fault("heal")
    print(f"duration of the read: expected<={STALL_LIMIT} s actual={duration:.1f} s")
    return int(duration > STALL_LIMIT)


if __name__ == "__main__":
    exit_with_verdict(main)
