"""A freeze with the default timeout succeeds just after the removal of a large file.

The file has 6 TiB, and the disk a latency of 5 ms. --control keeps the file.
"""

import os
import subprocess
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict, get_time, run_rollfs


def main() -> int:
    with ControlledCluster(2, "200T") as cluster:
        root = cluster.get_path(0)
        subprocess.run(["fallocate", "--length", "6T", f"{root}/cache"], check=True)
        cluster.inject_fault("slow-disk", "--latency", "5ms")
        if "--control" not in sys.argv:
            os.unlink(f"{root}/cache")
        time.sleep(1)
        start_time = get_time()
        freeze = run_rollfs("freeze", root, check=False)
        duration = get_time() - start_time
        run_rollfs("thaw", root, check=False)
    print(f"freeze: expected=0 actual={freeze.returncode} after {duration:.1f} s {freeze.stderr}")
    return int(freeze.returncode != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
