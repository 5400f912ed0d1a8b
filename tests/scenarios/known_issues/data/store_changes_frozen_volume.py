"""A store to a mapping stays held until the thaw, also across a lease expiry.

During a freeze, a job on node 0 stores to a mapping and calls msync. The disk then pauses for 12 s.
--control omits the pause.
"""

import subprocess
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, run_rollfs, write_file
from regressions.backup.rejoin_lets_store_pass_freeze import JOB_SOURCE


def main() -> int:
    with ControlledCluster(2) as cluster:
        write_file(cluster.get_path(0, "file"), b"o")
        command = [sys.executable, "-c", JOB_SOURCE, cluster.get_path(0, "file")]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
            assert job.stdin and job.stdout and job.stdout.readline(), "the job has not started"
            run_rollfs("freeze", cluster.get_path(1), "--timeout", "200s")
            job.stdin.write(b"\n")
            job.stdin.flush()
            time.sleep(1)
            if "--control" not in sys.argv:
                cluster.inject_fault("pause-disk", "--duration", "12s")
            time.sleep(16)
            cluster.wait_until_healthy()
            content = read_file(cluster.get_path(1, "file"))
            thaw = run_rollfs("thaw", cluster.get_path(1), check=False)
    expected, actual = (b"o", 0), (content, thaw.returncode)
    print(f"content before the thaw, and its exit status: {expected=} {actual=} {thaw.stderr}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
