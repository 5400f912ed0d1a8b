"""The position after an RWF_APPEND is right if the call starts without a lease.

No other node changes the file. --control injects no fault.
"""

import os
import sys
import threading
import time

from fault_cluster import Cluster, exit_with_verdict


def main() -> int:
    with Cluster(3) as cluster, open(cluster.get_path(1, "log"), "w+b", buffering=0) as log:
        log.write(bytes(1000))
        os.fsync(log)
        if "--control" not in sys.argv:
            cluster.control_node(1, "disconnect-disk")
        time.sleep(6)
        repair = threading.Timer(1, cluster.control_node, (1, "reconnect-disk"))
        repair.start()
        os.pwritev(log.fileno(), [bytes(1000)], -1, os.RWF_APPEND)
        position = os.lseek(log.fileno(), 0, os.SEEK_CUR)
        repair.join()
    print(f"position after the append: expected=2000 actual={position}")
    return int(position != 2000)


if __name__ == "__main__":
    exit_with_verdict(main)
