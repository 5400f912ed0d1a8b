"""A running program survives a rollback that converts the unwritten extents of its file.

The gold linker preallocates its output and does not write the padding. --control omits the
preallocation.
"""

import os
import subprocess
import sys

from fault_cluster import KIB, Cluster, exit_with_verdict, read_file, run_rollfs


def main() -> int:
    program = read_file("/bin/bash")
    with Cluster(2) as cluster:
        descriptor = os.open(cluster.get_path(0, "program"), os.O_WRONLY | os.O_CREAT, 0o755)
        if "--control" not in sys.argv:
            os.posix_fallocate(descriptor, 0, len(program) + 8 * KIB)
        os.write(descriptor, program)
        os.close(descriptor)
        jobs = [
            subprocess.Popen(
                [cluster.get_path(node, "program"), "-c", "echo started; read line; help"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            )
            for node in range(2)
        ]
        for job in jobs:
            assert job.stdout.readline() == b"started\n", "the program has not started"
        run_rollfs("upgrade", "rollback", cluster.get_path(0))
        for job in jobs:
            job.communicate(b"resume\n", timeout=60)
    statuses = [job.returncode for job in jobs]
    print(f"exit statuses: expected [0, 0], actual {statuses}")
    return int(any(statuses))


if __name__ == "__main__":
    exit_with_verdict(main)
