"""A program in an unlinked file keeps running after the write-back of its unchanged data (ORP-1).

A process creates a file, unlinks it, copies a program into it and executes it through a read-only
descriptor. An fsync of that descriptor then allocates the blocks. The control omits the fsync.
"""

import os
import subprocess
import sys
import tempfile

from fault_cluster import Cluster, exit_with_verdict, read_file

SOURCE = b"""
#include <unistd.h>
static const char table[600000] = {1};
int main(void) {
  char byte = 0;
  write(1, &byte, 1);
  read(0, &byte, 1);
  return ((const volatile char*)table)[350000];
}
"""


def run_test() -> int:
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["gcc", "-xc", "-", "-o", f"{directory}/program"], input=SOURCE, check=True)
        program = read_file(f"{directory}/program")
    with Cluster(1) as cluster:
        path = cluster.get_path(0, "program")
        writer = os.open(path, os.O_CREAT | os.O_WRONLY, 0o755)
        reader = os.open(path, os.O_RDONLY)
        os.unlink(path)
        os.write(writer, program)
        os.close(writer)
        process = subprocess.Popen(
            [f"/proc/self/fd/{reader}"],
            pass_fds=[reader],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        assert process.stdout.read(1), "the program did not start"
        if "--control" not in sys.argv:
            os.fsync(reader)
        process.communicate(b"x")
        os.close(reader)
    print(f"exit status of the program: expected 0, actual {process.returncode}")
    return int(process.returncode != 0)


if __name__ == "__main__":
    exit_with_verdict(run_test)
