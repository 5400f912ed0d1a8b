"""The stores of a mapping are durable when munmap returns.

A job on node 0 maps its output, closes the descriptor and fills the mapping. During an I/O pause of
1.5 s, node 1 calls stat on the file. The job then calls munmap and exits with status 0. Node 0 is
killed, and node 1 reads zeros. The control omits the stat, so that munmap waits for the commit.
"""

import os
import subprocess
import sys
import tempfile
import threading
import time

from fault_cluster import KIB, Cluster, exit_with_verdict, read_file, write_file

FILE_SIZE, ROUND_COUNT, FILL_BYTE = 64 * KIB, 3, 0x5A
SOURCE = r"""
#include <err.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argument_count, char **arguments) {
  setbuf(stdout, NULL);
  int descriptor = open(arguments[1], O_RDWR | O_CREAT, 0644);
  if (ftruncate(descriptor, FILE_SIZE) != 0 || fsync(descriptor) != 0) err(2, "ftruncate or fsync");
  char *mapping = mmap(NULL, FILE_SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (mapping == MAP_FAILED || close(descriptor) != 0) err(2, "mmap or close");
  memset(mapping, FILL_BYTE, FILE_SIZE);
  puts("stored");
  getchar();
  if (munmap(mapping, FILE_SIZE) != 0) err(2, "munmap");
}
"""


def count_lost_bytes(is_control: bool) -> int:
    with tempfile.TemporaryDirectory() as build_directory, Cluster(2) as cluster:
        program = f"{build_directory}/job"
        subprocess.run(
            [
                "cc",
                "-x",
                "c",
                "-",
                "-o",
                program,
                f"-DFILE_SIZE={FILE_SIZE}",
                f"-DFILL_BYTE={FILL_BYTE}",
            ],
            input=SOURCE,
            text=True,
            check=True,
        )
        for index in range(ROUND_COUNT):
            name = f"output-{index}"
            write_file(cluster.get_path(1, name), b"")
            job = subprocess.Popen(
                [program, cluster.get_path(0, name)],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                bufsize=0,
            )
            if job.stdout.readline() != b"stored\n":
                raise RuntimeError("the job failed before its stores")
            cluster.inject_fault("pause-disk", "--duration", "1500ms", "--node", 0)
            if not is_control:
                threading.Thread(
                    target=os.path.exists, args=(cluster.get_path(1, name),), daemon=True
                ).start()
            time.sleep(0.4)
            start_time = time.monotonic()
            job.stdin.write(b"\n")
            if job.wait(60) != 0:
                raise RuntimeError(f"the job exited with {job.returncode}")
            munmap_duration = time.monotonic() - start_time
            cluster.control_node(0, "kill")
            lost_size = FILE_SIZE - read_file(cluster.get_path(1, name)).count(FILL_BYTE)
            print(
                f"round={index} munmap_duration={munmap_duration:.3f} s lost_bytes={lost_size}",
                flush=True,
            )
            if lost_size:
                return lost_size
            cluster.control_node(0, "start")
            cluster.wait_until_healthy()
    return 0


def main() -> int:
    lost_size = count_lost_bytes("--control" in sys.argv)
    print(f"bytes lost after munmap had returned: expected=0 actual={lost_size} of {FILE_SIZE}")
    return int(lost_size > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
