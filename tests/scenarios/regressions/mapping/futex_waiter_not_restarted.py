"""A remote write wakes futex waiters that use a read-only mapping or futex_waitv, or whose main
thread has exited. --control runs only a plain waiter.
"""

import subprocess
import sys
import time

from fault_cluster import KIB, Cluster, exit_with_verdict, write_file

MODES = ("plain",) if "--control" in sys.argv else ("readonly", "vector", "exited")
SOURCE = r"""
#include <fcntl.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

static volatile int *word;
static char mode;

static void *wait_for_change(void *unused) {
  struct futex_waitv waiter = {0, (long)word, FUTEX_32};
  write(1, "\n", 1);
  while (*word == 0) {
    if (mode == 'v') syscall(SYS_futex_waitv, &waiter, 1, 0, NULL, 0);
    else syscall(SYS_futex, word, FUTEX_WAIT, 0, NULL);
  }
  _exit(0);
}

int main(int argument_count, char **arguments) {
  mode = arguments[2][0];
  int descriptor = open(arguments[1], mode == 'r' ? O_RDONLY : O_RDWR);
  word = mmap(NULL, 4096, PROT_READ | (mode == 'r' ? 0 : PROT_WRITE), MAP_SHARED, descriptor, 0);
  pthread_t thread;
  pthread_create(&thread, NULL, wait_for_change, NULL);
  if (mode == 'e') pthread_exit(NULL);
  pthread_join(thread, NULL);
}
"""


def main() -> int:
    with Cluster(2) as cluster:
        program, waiters = f"{cluster.directory}/client", {}
        subprocess.run(["cc", "-xc", "-", "-o", program], input=SOURCE, text=True, check=True)
        for mode in MODES:
            write_file(cluster.get_path(1, mode), bytes(4 * KIB))
            command = ["timeout", "35", program, cluster.get_path(1, mode), mode]
            waiters[mode] = subprocess.Popen(command, stdout=subprocess.PIPE)
            assert waiters[mode].stdout.readline(), f"{mode=} failed before its wait"
        time.sleep(1)
        for mode in MODES:
            write_file(cluster.get_path(0, mode), b"\1", "r+b")
        statuses = {mode: waiter.wait() for mode, waiter in waiters.items()}
    print(f"exit statuses: expected 0, actual {statuses}")
    return int(any(statuses.values()))


if __name__ == "__main__":
    exit_with_verdict(main)
