"""A freeze succeeds while a member waits for the grace period of its orphans in an unmount.

--control omits the unmount.
"""

import os
import signal
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict, get_time, run_rollfs, write_file
from node_log import wait_for_log_line


def main() -> int:
    with ControlledCluster(3) as cluster:
        process_id = cluster.wait_until_healthy()[0]["pid"]
        write_file(cluster.get_path(1, "file"), b"data")
        cluster.control_node(2, "crash")
        wait_for_log_line(cluster, 2, b"has rejoined")
        os.unlink(cluster.get_path(0, "file"))
        if "--control" not in sys.argv:
            os.kill(process_id, signal.SIGTERM)
        time.sleep(1)
        start_time = get_time()
        result = run_rollfs("freeze", cluster.get_path(1), "--timeout", "15s", check=False)
        duration = get_time() - start_time
        run_rollfs("thaw", cluster.get_path(1), check=False)
    print(f"freeze: expected status 0, actual {result.returncode} after {duration:.1f} s")
    print(result.stderr, end="")
    return int(result.returncode != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
