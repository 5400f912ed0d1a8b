"""`scrub start --add-checksums` changes no data, so a running program is not affected.

Under release 1.3.1, a program is stored as a parallel download does it: fallocate, then its blocks
out of order. It runs on node 1 through the documented upgrade steps. It then reads its own pages,
and a second instance starts. --control omits --add-checksums.
"""

import os
import subprocess
import sys
import tempfile

from fault_cluster import KIB, Cluster, exit_with_verdict, read_file, run_rollfs
from releases import FORMAT_1_ARGUMENTS, convert_live

BLOCK_SIZE = 4 * KIB
PROGRAM_SOURCE = r"""
#include <stdio.h>
const volatile char table[4 << 20] __attribute__((section(".rodata"))) = {1};
int main(void) {
  puts("started");
  fflush(stdout);
  getchar();
  int sum = 0;
  for (unsigned offset = 0; offset < sizeof(table); offset += 4096) sum += table[offset];
  return sum != 1;
}
"""


def compile_program() -> bytes:
    with tempfile.NamedTemporaryFile(dir="/tmp") as output:
        command = ["cc", "-w", "-x", "c", "-o", output.name, "-"]
        subprocess.run(command, input=PROGRAM_SOURCE, text=True, check=True, capture_output=True)
        return read_file(output.name)


def store_out_of_order(path: str, content: bytes) -> None:
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY, 0o755)
    os.posix_fallocate(descriptor, 0, len(content))
    for first_offset in (0, BLOCK_SIZE):
        for offset in range(first_offset, len(content), 2 * BLOCK_SIZE):
            os.pwrite(descriptor, content[offset : offset + BLOCK_SIZE], offset)
    os.close(descriptor)


def main() -> int:
    content = compile_program()
    with Cluster(2, arguments=FORMAT_1_ARGUMENTS) as cluster:
        store_out_of_order(cluster.get_path(0, "program"), content)
        path = cluster.get_path(1, "program")
        job = subprocess.Popen([path], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        job.stdout.readline()
        convert_live(cluster)
        options = [] if "--control" in sys.argv else ["--add-checksums"]
        run_rollfs("scrub", "start", cluster.get_path(0), "--wait", *options)
        try:
            second_status: object = subprocess.run(
                [path], input=b"\n", capture_output=True
            ).returncode
        except OSError as error:
            second_status = error.strerror
        job.communicate(b"\n", timeout=60)
    actual = (job.returncode, second_status)
    print(f"exit statuses of the running and the new instance: expected=(0, 0) actual={actual}")
    return int(actual != (0, 0))


if __name__ == "__main__":
    exit_with_verdict(main)
