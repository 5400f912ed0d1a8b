"""A running program whose data never changes survives a touch and a crash of its daemon.

Its file also stays executable. --control omits the touch.
"""

import os
import shutil
import subprocess
import sys

from fault_cluster import Cluster, exit_with_verdict


def run_program(path: str) -> str:
    try:
        return f"status {subprocess.run([path], input=b'').returncode}"
    except OSError as error:
        return error.strerror


def main() -> int:
    with Cluster(2) as cluster:
        path = cluster.get_path(1, "cat")
        shutil.copy(shutil.which("cat"), path)
        job = subprocess.Popen([path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        job.stdin.write(b"x")
        job.stdout.read(1)
        cluster.control_node(1, "crash")
        cluster.wait_until_healthy()
        if "--control" not in sys.argv:
            os.utime(path)
        results = [run_program(path)]
        job.communicate(b"y")
        results.append(f"status {job.returncode}")
    print(f"new and running process: expected status 0 for both, actual {results}")
    return int(results != ["status 0"] * 2)


if __name__ == "__main__":
    exit_with_verdict(main)
