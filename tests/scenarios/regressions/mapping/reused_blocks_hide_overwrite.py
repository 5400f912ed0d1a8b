"""On a fenced node, a program gets no pages of a new file that has the blocks of the old one.

--control replaces the file by rename().
"""

import os
import shutil
import subprocess
import sys

from fault_cluster import Cluster, exit_with_verdict
from regressions.mapping.fenced_program_overwritten import SOURCE
from regressions.mapping.overwrite_across_restarts import fence_node, query_version


def run_job(cluster: Cluster, copy_count: int) -> bytes:
    remote_path, path = (cluster.get_path(node, f"program{copy_count}") for node in (0, 1))
    shutil.copy(f"{cluster.directory}/old", remote_path)
    job = subprocess.Popen([path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    assert query_version(job) == b"old\n", "the old program does not run"
    if "--control" in sys.argv:
        os.rename(remote_path, f"{remote_path}.old")
    with fence_node(cluster):
        for _ in range(copy_count):
            subprocess.run(["cp", f"{cluster.directory}/new", remote_path], check=True)
    version = query_version(job)
    job.kill()
    job.wait()
    return version


def main() -> int:
    with Cluster(2) as cluster:
        for version in ("old", "new"):
            command = ["cc", "-w", f'-DVERSION="{version}\\n"', "-xc", "-", "-o", version]
            subprocess.run(command, input=SOURCE, text=True, check=True, cwd=cluster.directory)
        versions = [run_job(cluster, copy_count) for copy_count in (1, 2, 3)]
    print(f"outputs after 1, 2 and 3 copies: expected old or none, actual {versions}")
    return int(b"new\n" in versions)


if __name__ == "__main__":
    exit_with_verdict(main)
