"""Processes on three nodes take turns through a mutex and a condition variable in a mapping."""

import subprocess

from fault_cluster import KIB, Cluster, exit_with_verdict, get_time, write_file

NODE_COUNT, TIMEOUT = 3, 120
SOURCE = r"""
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>

struct State {
  pthread_mutex_t mutex;
  pthread_cond_t condition;
  int turn;
};

// Initializes the file, or takes the turns of the given node. Node 1 waits with a timeout.
int main(int argument_count, char **arguments) {
  struct State *state =
      mmap(NULL, sizeof(*state), PROT_READ | PROT_WRITE, MAP_SHARED, open(arguments[1], O_RDWR), 0);
  if (argument_count == 2) {
    pthread_mutexattr_t mutex_attributes = {};
    pthread_condattr_t condition_attributes = {};
    return pthread_mutexattr_setpshared(&mutex_attributes, PTHREAD_PROCESS_SHARED) ||
           pthread_condattr_setpshared(&condition_attributes, PTHREAD_PROCESS_SHARED) ||
           pthread_mutex_init(&state->mutex, &mutex_attributes) ||
           pthread_cond_init(&state->condition, &condition_attributes);
  }
  int node = atoi(arguments[2]);
  struct timespec deadline = {time(NULL) + 3600};
  for (int turn = node; turn < 15; turn += 3) {
    pthread_mutex_lock(&state->mutex);
    while (state->turn != turn) {
      if (node == 1 ? pthread_cond_timedwait(&state->condition, &state->mutex, &deadline)
                    : pthread_cond_wait(&state->condition, &state->mutex)) return 1;
    }
    ++state->turn;
    pthread_cond_broadcast(&state->condition);
    pthread_mutex_unlock(&state->mutex);
  }
}
"""


def main() -> int:
    with Cluster(NODE_COUNT) as cluster:
        program = f"{cluster.directory}/client"
        subprocess.run(["cc", "-xc", "-", "-o", program], input=SOURCE, text=True, check=True)
        write_file(cluster.get_path(0, "state"), bytes(4 * KIB))
        subprocess.run([program, cluster.get_path(0, "state")], check=True)
        start_time = get_time()
        command = ["timeout", str(TIMEOUT), program]
        clients = [
            subprocess.Popen([*command, cluster.get_path(node, "state"), str(node)])
            for node in range(NODE_COUNT)
        ]
        statuses = [client.wait() for client in clients]
        print(f"exit statuses after {get_time() - start_time:.1f} s: expected=0 actual={statuses}")
    return int(any(statuses))


if __name__ == "__main__":
    exit_with_verdict(main)
