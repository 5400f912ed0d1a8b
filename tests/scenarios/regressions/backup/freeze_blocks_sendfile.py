"""A freeze does not block the copy of a file that an idle process of the node has mapped.

A job on node 0 maps a file through O_RDWR and sleeps. A backup on that node freezes the volume and
copies the file with shutil.copyfile, which calls sendfile. --control maps it through O_RDONLY.
"""

import subprocess
import sys
import tempfile

from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file

COPY_TIMEOUT, FILE_SIZE = 20, 1 << 20
JOB_SOURCE = """
import mmap, os, sys
is_control = "--control" in sys.argv
descriptor = os.open(sys.argv[1], os.O_RDONLY if is_control else os.O_RDWR)
mapping = mmap.mmap(descriptor, 0, access=mmap.ACCESS_READ if is_control else mmap.ACCESS_WRITE)
print(mapping[0], flush=True)
sys.stdin.read()
"""
COPY_SOURCE = "import shutil, sys; shutil.copyfile(*sys.argv[1:])"


def main() -> int:
    with Cluster(2) as cluster, tempfile.TemporaryDirectory() as output_directory:
        path = cluster.get_path(0, "table")
        write_file(path, b"o" * FILE_SIZE)
        command = [sys.executable, "-c", JOB_SOURCE, path, *sys.argv[2:]]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
            assert job.stdout and job.stdout.readline()
            run_rollfs("freeze", cluster.get_path(0), "--timeout", "100s")
            command = [sys.executable, "-c", COPY_SOURCE, path, f"{output_directory}/copy"]
            with subprocess.Popen(command) as copy:
                try:
                    actual: int | str = copy.wait(COPY_TIMEOUT)
                except subprocess.TimeoutExpired:
                    actual = f"none after {COPY_TIMEOUT} s"
                run_rollfs("thaw", cluster.get_path(0))
    print(f"exit status of the copy during the freeze: expected=0 actual={actual}")
    return int(actual != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
