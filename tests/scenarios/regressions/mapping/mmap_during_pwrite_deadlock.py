"""mmap(MAP_SHARED) finishes during another thread's pwrite to the same file.

One thread copies a mapped input file into a pre-sized output file with pwrite. A second thread maps
the output read-only. Both then block without a timeout, on one healthy node. The control maps the
output with MAP_PRIVATE.
"""

import glob
import subprocess
import sys
import tempfile

from fault_cluster import MIB, Cluster, exit_with_verdict, os, read_file, write_file

SOURCE = r"""
#include <err.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

enum { FILE_SIZE = 32 << 20 };
static int input_descriptor, output_descriptor;

static void *copy_input(void *unused) {
  void *input = mmap(NULL, FILE_SIZE, PROT_READ, MAP_PRIVATE, input_descriptor, 0);
  if (pwrite(output_descriptor, input, FILE_SIZE, 0) != FILE_SIZE) err(2, "pwrite");
  return NULL;
}

int main(int argument_count, char **arguments) {
  input_descriptor = open(arguments[1], O_RDONLY);
  output_descriptor = open(arguments[2], O_RDWR | O_CREAT, 0644);
  if (ftruncate(output_descriptor, FILE_SIZE) != 0) err(2, "ftruncate");
  pthread_t writer;
  pthread_create(&writer, NULL, copy_input, NULL);
  usleep(10000);
  int flags = atoi(arguments[3]) ? MAP_PRIVATE : MAP_SHARED;
  if (mmap(NULL, 4096, PROT_READ, flags, output_descriptor, 0) == MAP_FAILED) err(2, "mmap");
  return pthread_join(writer, NULL);
}
"""
ROUND_COUNT, TIMEOUT = 5, 40


def run_test(is_control: bool) -> tuple[int, list[str]]:
    with tempfile.TemporaryDirectory() as build_directory, Cluster(1) as cluster:
        program = f"{build_directory}/copy"
        subprocess.run(
            ["cc", "-x", "c", "-", "-o", program, "-pthread"], input=SOURCE, text=True, check=True
        )
        input_path = cluster.get_path(0, "input")
        write_file(input_path, os.urandom(32 * MIB))
        for index in range(ROUND_COUNT):
            output_path = cluster.get_path(0, f"output-{index}")
            process = subprocess.Popen([program, input_path, output_path, str(int(is_control))])
            try:
                if process.wait(TIMEOUT) != 0:
                    raise RuntimeError(f"the program exited with {process.returncode}")
            except subprocess.TimeoutExpired:
                wait_channels = [
                    read_file(path).decode()
                    for path in glob.glob(f"/proc/{process.pid}/task/*/wchan")
                ]
                process.kill()
                process.wait(20)
                return index, wait_channels
    return ROUND_COUNT, []


def main() -> int:
    finished_count, wait_channels = run_test("--control" in sys.argv)
    print(
        f"copies finished within timeout={TIMEOUT} s each: expected={ROUND_COUNT} "
        f"actual={finished_count} wait_channels={wait_channels}"
    )
    return int(finished_count != ROUND_COUNT)


if __name__ == "__main__":
    exit_with_verdict(main)
