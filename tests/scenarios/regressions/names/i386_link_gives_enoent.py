"""The link of a 32-bit program succeeds while another node keeps replacing its source.

The name is only ever replaced by rename, so it is never absent. --control compiles the same program
for 64 bits.
"""

import multiprocessing
import os
import subprocess
import sys

from fault_cluster import Cluster, exit_with_verdict

SOURCE = """
#include <errno.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

int main(void) {
  int call_count = 0, failure_count = 0;
  for (time_t deadline = time(0) + 20; time(0) < deadline && call_count < 5000;) {
    char name[32];
    sprintf(name, "link%d", ++call_count);
    if (link("latest", name) != 0) {
      if (errno != ENOENT) {
        return errno;
      }
      ++failure_count;
    }
  }
  printf("%d %d", call_count, failure_count);
}
"""
# Linux itself refuses a source whose link count has reached 0 since its lookup.
MAX_FAILURE_RATIO = 0.02


def replace_repeatedly(path: str) -> None:
    while True:
        os.mknod(f"{path}.tmp")
        os.rename(f"{path}.tmp", path)


def main() -> int:
    with Cluster(2) as cluster:
        program = f"{cluster.directory}/job"
        word_size = "-m64" if "--control" in sys.argv else "-m32"
        command = ["cc", word_size, "-o", program, "-xc", "-"]
        subprocess.run(command, input=SOURCE, text=True, check=True)
        os.mknod(cluster.get_path(0, "latest"))
        writer = multiprocessing.Process(
            target=replace_repeatedly, args=(cluster.get_path(1, "latest"),), daemon=True
        )
        writer.start()
        output = subprocess.check_output([program], cwd=cluster.get_path(0))
        assert writer.is_alive(), f"the writer ended with exitcode={writer.exitcode}"
        writer.kill()
        writer.join()
    call_count, failure_count = map(int, output.split())
    limit = int(MAX_FAILURE_RATIO * call_count)
    print(f"ENOENT in {call_count} link calls: expected at most {limit}, actual {failure_count}")
    return int(failure_count > limit)


if __name__ == "__main__":
    exit_with_verdict(main)
