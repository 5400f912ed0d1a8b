"""On disk format 1, a program gets no pages of a new file with the blocks and time of the old one.

An overwrite on a full volume keeps the blocks. --control leaves free space.
"""

import os
import shutil
import subprocess
import sys

from fault_cluster import Cluster, exit_with_verdict, read_file, write_file
from regressions.damage.online_repair_fails_on_full_volume import fill_volume
from regressions.mapping.fenced_program_overwritten import SOURCE
from regressions.mapping.overwrite_across_restarts import fence_node, query_version


def main(source: str = SOURCE) -> int:
    with Cluster(2, "256M", ["--format", 1]) as cluster:
        for version in ("old", "new"):
            command = ["cc", "-w", "-Wl,--build-id=none", f'-DVERSION="{version}\\n"', "-xc", "-"]
            output_path = f"{cluster.directory}/{version}"
            subprocess.run([*command, "-o", output_path], input=source, text=True, check=True)
        remote_path, path = (cluster.get_path(node, "program") for node in (0, 1))
        shutil.copy(f"{cluster.directory}/old", remote_path)
        os.utime(remote_path, (1, 1))
        job = subprocess.Popen([path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        assert query_version(job) == b"old\n", "the old program does not run"
        with fence_node(cluster):
            os.utime(remote_path, (1, 1))  # Waits for the eviction.
            write_file(cluster.get_path(0, "filler"), b"")
            if "--control" not in sys.argv:
                fill_volume(cluster.get_path(0, "filler"))
            write_file(remote_path, read_file(f"{cluster.directory}/new"), "r+b")
            os.utime(remote_path, (1, 1))
            os.unlink(cluster.get_path(0, "filler"))
        actual = query_version(job)
        job.kill()
        job.wait()
    print(f"output of the running program: expected=old or none {actual=}")
    return int(actual == b"new\n")


if __name__ == "__main__":
    exit_with_verdict(main)
