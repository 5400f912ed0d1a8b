"""The exit of a job from before the upgrade leaves the ETXTBSY protection of a newer job.

Node 0 runs a program from the volume under the previous release (ROLLFS_1_1_1_BINARY). The
cluster is upgraded live and finalized. Node 0 starts the program again, and the first process
exits. Node 1 must not be able to truncate the program, because it still runs.
--control ends the first process before the second starts.
"""

import errno
import os
import shutil
import subprocess
import sys
import time

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs


def stop_process(process: subprocess.Popen) -> None:
    process.kill()
    process.wait()
    time.sleep(0.5)  # The kernel sends RELEASE asynchronously.


def run_test() -> int:
    with Cluster(
        2, arguments=["--binary", os.path.abspath(os.environ["ROLLFS_1_1_1_BINARY"])]
    ) as cluster:
        shutil.copy(shutil.which("sleep"), cluster.get_path(1, "sleep"))
        jobs = [subprocess.Popen([cluster.get_path(0, "sleep"), "200"])]
        try:
            for node in range(2):
                run_rollfs("upgrade", "node", cluster.get_path(node), "--binary", BINARY)
            run_rollfs("upgrade", "finalize", cluster.get_path(0))
            if "--control" in sys.argv:
                stop_process(jobs[0])
            jobs.append(subprocess.Popen([cluster.get_path(0, "sleep"), "200"]))
            stop_process(jobs[0])
            assert jobs[1].poll() is None, "the second process has exited"
            try:
                os.close(os.open(cluster.get_path(1, "sleep"), os.O_WRONLY | os.O_TRUNC))
                actual = "success"
            except OSError as error:
                actual = errno.errorcode[error.errno]
        finally:
            for job in jobs:
                stop_process(job)
    print(f"open of the running program with O_TRUNC on node 1: expected ETXTBSY, actual {actual}")
    return int(actual != "ETXTBSY")


if __name__ == "__main__":
    exit_with_verdict(run_test)
