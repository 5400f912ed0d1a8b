"""A process without signals gets no EINTR because it also waits for a semaphore in a mapping.

Threads alternate between sem_timedwait and epoll_wait. --control omits the other node's stat.
"""

import os
import subprocess
import sys

from fault_cluster import KIB, Cluster, exit_with_verdict, write_file

SOURCE = r"""
#include <err.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <unistd.h>

static void *poll_queues(void *semaphore) {
  for (int descriptor = epoll_create1(0);;) {
    struct timespec deadline;
    struct epoll_event event;
    clock_gettime(CLOCK_REALTIME, &deadline);
    deadline.tv_nsec = (deadline.tv_nsec + 1000000) % 1000000000;
    sem_timedwait(semaphore, &deadline);
    if (epoll_wait(descriptor, &event, 1, 1) < 0) err(1, "epoll_wait");
  }
}

int main(int argument_count, char **arguments) {
  sem_t *semaphore =
      mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open(arguments[1], O_RDWR), 0);
  sem_init(semaphore, 1, 0);
  pthread_t thread;
  for (int index = 0; index < 16; ++index) pthread_create(&thread, NULL, poll_queues, semaphore);
  write(1, "\n", 1);
  sleep(20);
}
"""


def main() -> int:
    with Cluster(2) as cluster:
        program = f"{cluster.directory}/client"
        subprocess.run(["cc", "-xc", "-", "-o", program], input=SOURCE, text=True, check=True)
        write_file(cluster.get_path(0, "queue"), bytes(4 * KIB))
        client = subprocess.Popen([program, cluster.get_path(0, "queue")], stdout=subprocess.PIPE)
        assert client.stdout.readline(), "the client failed before its waits"
        if "--control" not in sys.argv:
            os.stat(cluster.get_path(1, "queue"))
        status = client.wait()
    print(f"exit status: expected 0, actual {status}")
    return int(status != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
