"""A 32-bit process that closes a descriptor during its F_SETLKW64 leaves no lock behind."""

import fcntl
import signal
import subprocess
import time
from pathlib import Path

from fault_cluster import Cluster, exit_with_verdict

SOURCE = r"""
#define _FILE_OFFSET_BITS 64
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static void* wait_for_lock(void* unused) { lockf(0, F_LOCK, 0); return unused; }
int main(void) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  sigprocmask(SIG_BLOCK, &signals, NULL);
  pthread_t thread;
  pthread_create(&thread, NULL, wait_for_lock, NULL);
  sigwaitinfo(&signals, NULL);
  close(0);
  fclose(stdout);
  return pthread_join(thread, NULL);
}
"""


def is_in_fcntl64(process_id: int) -> bool:
    paths = Path(f"/proc/{process_id}/task").glob("*/syscall")
    return any(path.read_text().startswith("221 ") for path in paths)


def main() -> int:
    with Cluster(2) as cluster:
        program = f"{cluster.directory}/lock"
        command = ["cc", "-m32", "-pthread", "-o", program, "-xc", "-"]
        subprocess.run(command, input=SOURCE, text=True, check=True)
        with (
            open(cluster.get_path(0, "file"), "wb") as holder,
            open(cluster.get_path(1, "file"), "wb") as inherited,
        ):
            fcntl.lockf(holder, fcntl.LOCK_EX)
            with subprocess.Popen([program], stdin=inherited, stdout=subprocess.PIPE) as child:
                while not is_in_fcntl64(child.pid):
                    time.sleep(0.01)
                child.send_signal(signal.SIGUSR1)
                assert child.stdout
                child.stdout.read()
                fcntl.lockf(holder, fcntl.LOCK_UN)
            try:
                fcntl.lockf(holder, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                print("expected no lock after the exit, actual a conflict")
                return 1
    return 0


if __name__ == "__main__":
    exit_with_verdict(main)
