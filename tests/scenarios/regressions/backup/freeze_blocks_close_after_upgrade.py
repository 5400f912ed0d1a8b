"""A freeze does not block a close on a volume without seals after a live upgrade.

A job on node 0 keeps a log open across a live upgrade, and node 1 then rewrites the log. During a
freeze, the job runs a child, whose exec closes the inherited descriptor. --control omits the
upgrade.
"""

import subprocess
import sys

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs, write_file

CHILD_TIMEOUT = 20
JOB_SOURCE = """
import subprocess, sys
log = open(sys.argv[1], "ab", buffering=0)
print(log.write(b"first"), flush=True)
input()
subprocess.run(["true"])
"""


def main() -> int:
    with Cluster(2) as cluster:
        command = [sys.executable, "-c", JOB_SOURCE, cluster.get_path(0, "log")]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
            assert job.stdin and job.stdout and job.stdout.readline()
            if "--control" not in sys.argv:
                run_rollfs("upgrade", "node", cluster.get_path(0), "--binary", BINARY)
            write_file(cluster.get_path(1, "log"), b"second")
            run_rollfs("freeze", cluster.get_path(0), "--timeout", "100s")
            job.stdin.write(b"\n")
            job.stdin.flush()
            try:
                actual: int | str = job.wait(CHILD_TIMEOUT)
            except subprocess.TimeoutExpired:
                actual = f"none after {CHILD_TIMEOUT} s"
            run_rollfs("thaw", cluster.get_path(0))
    print(f"exit status of the job during the freeze: expected=0 actual={actual}")
    return int(actual != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
