"""A process that sleeps in sem_wait, with all its stores durable, survives a crash of the daemon.

A post on its own node then wakes it. --control omits the crash.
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
  if (argument_count > 2) return sem_post(semaphore);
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
        os.stat(cluster.get_path(0, "queue"))  # Commits the stores and drops the page.
        time.sleep(2)
        if "--control" not in sys.argv:
            cluster.control_node(1, "crash")
        cluster.wait_until_healthy()
        time.sleep(2)
        subprocess.run([program, path, "post"], check=True)
        status = waiter.wait(60)
    print(f"exit status of the waiter: expected 0, actual {status}")
    return int(status != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
