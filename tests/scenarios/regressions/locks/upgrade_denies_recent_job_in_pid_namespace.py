"""In a PID namespace, a job from just before a live upgrade keeps its access after a lost lock.

--control waits 1 s between the start of the job and the upgrade.
"""

import os
import subprocess
import sys
import time

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs
from node_log import wait_for_log_line
from regressions.locks.lost_lock_holder_uses_other_path import start_holder

JOB_SCRIPT = 'read path; mkdir "$path"'


def main() -> int:
    with Cluster(2, arguments=("-o", "hard")) as cluster:
        holder = start_holder(cluster.get_path(1, "lock"))
        jobs = []
        for _ in range(3):
            jobs.append(
                subprocess.Popen(["sh", "-c", JOB_SCRIPT], stdin=subprocess.PIPE, text=True)
            )
            time.sleep(1 if "--control" in sys.argv else 0)
            run_rollfs("upgrade", "node", cluster.get_path(1), "--binary", BINARY)
        time.sleep(3)
        run_rollfs("node", "evict", cluster.get_path(0), "node-1")
        wait_for_log_line(cluster, 1, b"has rejoined")
        for index, job in enumerate(jobs):
            job.communicate(cluster.get_path(1, f"output{index}\n"), timeout=60)
        holder.kill()
        holder.communicate()
    actual = [job.returncode for job in jobs]
    print(f"exit statuses of the jobs without a lock: expected=[0, 0, 0] {actual=}")
    return int(any(actual))


if __name__ == "__main__":
    if os.getppid() != 1:  # The shell reaps the orphans of the namespace.
        prefix = ["unshare", "--pid", "--fork", "--mount-proc", "sh", "-c", '"$@"; exit $?', "sh"]
        sys.exit(subprocess.call([*prefix, sys.executable, *sys.argv]))
    exit_with_verdict(main)
