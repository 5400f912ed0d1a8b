"""Under protocol 1.3, untraced users of a log do not delay remote appends by 1 s each.

--control lets the daemon trace them.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import MIB, Cluster, exit_with_verdict, get_time, run_rollfs, write_file
from pid_namespace import mount_node

DURATION_S, MIN_STALL_S = 20, 0.9


def follow_log(path: str, deadline: float) -> None:
    with open(path, "rb") as log, open(os.devnull, "wb") as sink:
        while get_time() < deadline:
            os.sendfile(sink.fileno(), log.fileno(), log.seek(0, os.SEEK_END) - 1, MIB)
            time.sleep(0.002)


def measure_stalls(path: str, deadline: float) -> float:
    durations = []
    with open(path, "ab", buffering=0) as log:
        while (start_time := get_time()) < deadline:
            log.write(b"x" * 1000)
            durations.append(get_time() - start_time)
            time.sleep(0.002)
    print(f"append_count={len(durations)}")
    return sum(duration for duration in durations if duration > MIN_STALL_S)


def main() -> int:
    with Cluster(1) as cluster:
        run_rollfs("upgrade", "rollback", cluster.get_path(0))
        write_file(cluster.get_path(0, "log"), b"x")
        with mount_node(cluster, "--control" in sys.argv) as root, ThreadPoolExecutor() as pool:
            deadline = get_time() + DURATION_S
            for job in (follow_log, measure_stalls):
                pool.submit(job, f"{root}/log", deadline)
            stall_s = measure_stalls(cluster.get_path(0, "log"), deadline)
    print(f"time in stalled appends: expected 0 s, actual {stall_s:.1f} of {DURATION_S} s")
    return int(stall_s > 2.5)


if __name__ == "__main__":
    exit_with_verdict(main)
