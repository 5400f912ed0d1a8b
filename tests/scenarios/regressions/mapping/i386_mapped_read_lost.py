"""A 32-bit program's read() into a shared mapping keeps its data.

The program reads 256 KiB from one file into a shared mapping of another file of the same mount,
calls fsync(), and compares the target with the source. Another node polls the target with stat().
--control builds the same source as a 64-bit program. PROGRAM_NAME sets the name of the executable.
"""

import multiprocessing
import os
import subprocess
import sys
import time

from fault_cluster import KIB, Cluster, exit_with_verdict, write_file

SIZE, ROUND_COUNT, RUN_COUNT, CALL_FAILURE = 256 * KIB, 200, 4, 255
PROGRAM_SOURCE = r"""
#ifdef __i386__
enum { kRead = 3, kOpen = 5, kSeek = 19, kFsync = 118, kExit = 1 };
static long make_call(long number, long first, long second, long third) {
  __asm__ volatile("int $0x80" : "+a"(number) : "b"(first), "c"(second), "d"(third) : "memory");
  return number;
}
static long map_file(long descriptor) {
  long arguments[] = {0, SIZE, 3, 1, descriptor, 0};
  return make_call(90, (long)arguments, 0, 0);
}
#else
#include <unistd.h>
enum { kRead = 0, kOpen = 2, kSeek = 8, kFsync = 74, kExit = 60 };
#define make_call syscall
static long map_file(long descriptor) { return syscall(9, 0L, SIZE, 3L, 1L, descriptor, 0L); }
#endif
static unsigned char copy[SIZE];
static void check_result(long actual, long expected) {
  if (actual != expected) make_call(kExit, CALL_FAILURE, 0, 0);
}
int main(void) {
  long source = make_call(kOpen, (long)"source", 0, 0);
  long target = make_call(kOpen, (long)"target", 2, 0);
  long mapping = map_file(target), loss_count = 0;
  for (int round = 1; round <= ROUND_COUNT; ++round) {
    check_result(make_call(kRead, source, mapping, SIZE), SIZE);
    check_result(make_call(kFsync, target, 0, 0), 0);
    check_result(make_call(kSeek, target, 0L, 0), 0);
    check_result(make_call(kRead, target, (long)copy, SIZE), SIZE);
    int is_lost = 0;
    for (long index = 0; index < SIZE; ++index) is_lost |= copy[index] != round;
    loss_count += is_lost;
  }
  return make_call(kExit, loss_count, 0, 0);
}
"""


def poll_file(path: str) -> None:
    while True:
        os.stat(path)
        time.sleep(0.002)


def run_test() -> int:
    flags = (
        []
        if "--control" in sys.argv
        else ["-m32", "-nostdlib", "-static", "-fno-pie", "-Wl,-e,main"]
    )
    with Cluster(2) as cluster:
        program = f"{cluster.directory}/{os.environ.get('PROGRAM_NAME', 'loader')}"
        subprocess.run(
            [
                "cc",
                "-O1",
                "-fno-stack-protector",
                *flags,
                f"-DSIZE={SIZE}L",
                f"-DROUND_COUNT={ROUND_COUNT}",
                f"-DCALL_FAILURE={CALL_FAILURE}",
                "-xc",
                "-",
                "-o",
                program,
            ],
            input=PROGRAM_SOURCE,
            text=True,
            check=True,
        )
        write_file(
            cluster.get_path(1, "source"),
            b"".join(bytes([value]) * SIZE for value in range(1, ROUND_COUNT + 1)),
        )
        write_file(cluster.get_path(1, "target"), bytes(SIZE))
        poller = multiprocessing.Process(
            target=poll_file, args=(cluster.get_path(1, "target"),), daemon=True
        )
        poller.start()
        try:
            statuses = [
                subprocess.run([program], cwd=cluster.get_path(0), timeout=55).returncode
                for _ in range(RUN_COUNT)
            ]
        finally:
            poller.kill()
    if not all(0 <= status <= ROUND_COUNT for status in statuses):
        raise RuntimeError(f"the program failed with statuses={statuses}")
    print(
        "fsynced reads whose data is missing from the file: expected 0, "
        f"actual {sum(statuses)} of {RUN_COUNT * ROUND_COUNT}"
    )
    return int(sum(statuses) > 0)


if __name__ == "__main__":
    exit_with_verdict(run_test)
