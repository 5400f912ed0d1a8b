"""A 32-bit program without large file support lists each entry of a directory once."""

import os
import subprocess

from fault_cluster import Cluster, exit_with_verdict

SOURCE = r"""
#include <dirent.h>
#include <errno.h>
#include <stdio.h>
int main(void) {
  DIR* directory = opendir(".");
  for (struct dirent* entry; errno = 0, entry = readdir(directory);) puts(entry->d_name);
  return errno;
}
"""


def run_scenario() -> int:
    names = [f"{index:0100}" for index in range(1000)]  # Needs several calls.
    with Cluster(1, arguments=["--disk-latency", "0us"]) as cluster:
        program = f"{cluster.directory}/list"
        command = ["cc", "-m32", "-o", program, "-xc", "-"]
        subprocess.run(command, input=SOURCE, text=True, check=True)
        for name in names:
            os.mknod(cluster.get_path(0, name))
        listing = subprocess.run([program], cwd=cluster.get_path(0), capture_output=True, text=True)
    actual = sorted(listing.stdout.split())
    print(f"expected 1002 names and errno=0, actual {len(actual)} and errno={listing.returncode}")
    return int(listing.returncode != 0 or actual != [".", "..", *names])


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
