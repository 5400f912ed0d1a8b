"""A read on a healthy node stalls for over 30 s if the lock holder is killed during a disk pause of
28 s.

The wait for the killed node's lease starts only when the pause ends. --control omits the kill.
"""

import subprocess
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, get_time, write_file

IS_CONTROL = "--control" in sys.argv
PAUSE_SECONDS = 28


def run_test() -> int:
    with Cluster(4) as cluster:
        holder = next(
            node
            for node, status in enumerate(cluster.wait_until_healthy())
            if status["is_coordinator"]
        )
        write_file(cluster.get_path(holder, "file"), b"data")
        cluster.inject_fault("pause-disk", "--duration", f"{PAUSE_SECONDS}s")
        start_time = get_time()
        reader = subprocess.Popen(
            ["cat", cluster.get_path((holder + 2) % 4, "file")], stdout=subprocess.PIPE
        )
        time.sleep(5)
        if not IS_CONTROL:
            cluster.control_node(holder, "kill")
        output = reader.communicate(timeout=120)[0]
        duration = get_time() - start_time
    print(
        "read on a healthy node: expected b'data' within 30 s, "
        f"actual {output} after {duration:.1f} s"
    )
    return int(output != b"data" or duration > 30)


if __name__ == "__main__":
    exit_with_verdict(run_test)
