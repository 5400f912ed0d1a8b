"""A 32-bit listing with a buffer for one entry passes names whose narrow cookies collide.

The directory has 200,000 names, about 9 pairs of which have the same 31 bits of their hash.
--control uses a buffer for two entries.
"""

import os
import subprocess
import sys

from fault_cluster import Cluster, exit_with_verdict

NAME_COUNT = 200_000
# The size of `struct dirent64`, which holds one entry with a name of 150 bytes.
BUFFER_SIZE = 560 if "--control" in sys.argv else 280
SOURCE = r"""
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char** arguments) {
  char buffer[1024];
  int descriptor = open(".", O_RDONLY), remaining_count = atoi(arguments[2]), size;
  while ((size = syscall(SYS_getdents64, descriptor, buffer, atoi(arguments[1]))) > 0) {
    for (int offset = 0; offset < size; offset += *(unsigned short*)(buffer + offset + 16)) {
      puts(buffer + offset + 19);
      if (--remaining_count == 0) return 1;
    }
  }
  return size;
}
"""


def run_scenario() -> int:
    names = [f"{index:0150}" for index in range(NAME_COUNT)]
    with Cluster(1, "16G", ["--disk-latency", "0us"]) as cluster:
        program = f"{cluster.directory}/list"
        command = ["cc", "-m32", "-o", program, "-xc", "-"]
        subprocess.run(command, input=SOURCE, text=True, check=True)
        for name in names:
            os.mknod(cluster.get_path(0, name))
        arguments = [program, str(BUFFER_SIZE), str(NAME_COUNT + 100)]
        listing = subprocess.run(arguments, cwd=cluster.get_path(0), capture_output=True, text=True)
    actual = listing.stdout.split()
    print(f"expected {NAME_COUNT + 2} names, actual {len(actual)} with {len(set(actual))} distinct")
    return int(sorted(actual) != [".", "..", *names])


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
