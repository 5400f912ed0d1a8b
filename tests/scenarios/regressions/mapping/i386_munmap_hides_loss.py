"""A 32-bit job does not survive its munmap if an eviction has lost its stores.

Jobs fill a shared mapping each, without a descriptor. Their node loses the disk path, they call
munmap, and the node is evicted and rejoins. A job that exits with status 0 must have its stores in
the file. --control compiles the same program for 64 bits.
"""

import subprocess
import sys
import time

from fault_cluster import KIB, Cluster, exit_with_verdict, read_file, write_file

SIZE, JOB_COUNT, TIMEOUT = 64 * KIB, 4, 90
SOURCE = """
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  char byte = 0;
  int descriptor = open(arguments[1], O_RDWR);
  char* mapping = mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (mapping == MAP_FAILED || close(descriptor) != 0) {
    return 1;
  }
  memset(mapping, 'x', SIZE);
  if (write(1, &byte, 1) != 1 || read(0, &byte, 1) != 1) {
    return 1;
  }
  return munmap(mapping, SIZE) != 0;
}
"""


def start_job(program: str, path: str) -> subprocess.Popen[bytes]:
    write_file(path, bytes(SIZE))
    job = subprocess.Popen(
        [program, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    )
    assert job.stdout.read(1), f"the job of path={path} failed before its stores"
    return job


def main() -> int:
    with Cluster(3) as cluster:
        program = f"{cluster.directory}/job"
        word_size = "-m64" if "--control" in sys.argv else "-m32"
        command = ["cc", word_size, "-D_FILE_OFFSET_BITS=64", f"-DSIZE={SIZE}", "-o", program]
        subprocess.run([*command, "-xc", "-"], input=SOURCE, text=True, check=True)
        names = [f"output{index}" for index in range(JOB_COUNT)]
        jobs = {name: start_job(program, cluster.get_path(1, name)) for name in names}
        cluster.control_node(1, "disconnect-disk")
        for job in jobs.values():
            job.stdin.write(b"u")
        time.sleep(4)
        # These reads return once node 1 is evicted.
        lost_sizes = {name: read_file(cluster.get_path(0, name)).count(0) for name in names}
        cluster.control_node(1, "reconnect-disk")
        results = [(job.wait(TIMEOUT), lost_sizes[name]) for name, job in jobs.items()]
    print(f"(exit status, lost bytes): expected no loss with status 0, actual {results}")
    return int(any(status == 0 and lost_size > 0 for status, lost_size in results))


if __name__ == "__main__":
    exit_with_verdict(main)
