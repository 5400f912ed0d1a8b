"""A store that a freeze holds stays held when its node rejoins.

During a freeze, a job on node 0 stores to a mapping and calls msync. The disk then pauses for 12 s.
The file must not change before the thaw. --control omits the pause.
"""

import subprocess
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, run_rollfs, write_file

JOB_SOURCE = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
print(mapping[0], flush=True)
input()
mapping[0:1] = b"n"
mapping.flush()
"""


def main() -> int:
    with ControlledCluster(3) as cluster:
        write_file(cluster.get_path(0, "file"), b"o")
        command = [sys.executable, "-c", JOB_SOURCE, cluster.get_path(0, "file")]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
            assert job.stdin and job.stdout and job.stdout.readline()
            run_rollfs("freeze", cluster.get_path(1), "--timeout", "200s")
            job.stdin.write(b"\n")
            job.stdin.flush()
            time.sleep(1)
            if "--control" not in sys.argv:
                cluster.inject_fault("pause-disk", "--duration", "12s")
            time.sleep(16)
            cluster.wait_until_healthy()
            actual = read_file(cluster.get_path(1, "file"))
            thaw_status = run_rollfs("thaw", cluster.get_path(1), check=False).returncode
    print(f"content before the thaw, with {thaw_status=}: expected=b'o' {actual=}")
    return int(actual != b"o" and thaw_status == 0)


if __name__ == "__main__":
    exit_with_verdict(main)
