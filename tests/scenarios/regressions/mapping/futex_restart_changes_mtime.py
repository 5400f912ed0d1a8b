"""The modification time of a mapped file stays constant while a process sleeps in sem_wait.

--control ends the waiter first.
"""

import os
import subprocess
import sys
import time

from fault_cluster import KIB, Cluster, exit_with_verdict, write_file

SOURCE = r"""
#include <fcntl.h>
#include <semaphore.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argument_count, char **arguments) {
  sem_t *semaphore =
      mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open(arguments[1], O_RDWR), 0);
  sem_init(semaphore, 1, 0);
  write(1, "\n", 1);
  return sem_wait(semaphore);
}
"""


def main() -> int:
    with Cluster(3) as cluster:
        program, path = f"{cluster.directory}/client", cluster.get_path(1, "queue")
        subprocess.run(["cc", "-xc", "-", "-o", program], input=SOURCE, text=True, check=True)
        write_file(path, bytes(4 * KIB))
        waiter = subprocess.Popen([program, path], stdout=subprocess.PIPE)
        assert waiter.stdout.readline(), "the waiter failed before its wait"
        time.sleep(1)
        if "--control" in sys.argv:
            waiter.kill()
        times = set()
        for _ in range(4):
            time.sleep(1)
            times.add(os.stat(cluster.get_path(0, "queue")).st_mtime_ns)
        waiter.kill()
        waiter.wait()
    print(f"distinct modification times: expected 1, actual {len(times)}")
    return int(len(times) > 1)


if __name__ == "__main__":
    exit_with_verdict(main)
