"""`rollfs snapshot diff` lists a new directory that several nodes have filled at the same time.

Between two snapshots, a directory is created, and three nodes create files in it concurrently, as
the tasks of a render job do. --control lets one node create all files.
"""

import multiprocessing
import os
import sys

from fault_cluster import Cluster, exit_with_verdict, get_time, run_rollfs, write_file

NODE_COUNT, WRITER_COUNT, FILE_COUNT = 3, 6, 200


def write_frames(directory: str, writer: int) -> None:
    for frame in range(FILE_COUNT):
        write_file(f"{directory}/{writer}-{frame}.exr", b"frame")


def main() -> int:
    node_count = 1 if "--control" in sys.argv else NODE_COUNT
    with Cluster(NODE_COUNT) as cluster:
        mountpoint = cluster.get_path(0)
        run_rollfs("snapshot", "create", mountpoint, "monday")
        os.mkdir(cluster.get_path(0, "job"))
        tasks = [
            (cluster.get_path(index % node_count, "job"), index) for index in range(WRITER_COUNT)
        ]
        with multiprocessing.get_context("fork").Pool(WRITER_COUNT) as pool:
            pool.starmap(write_frames, tasks, chunksize=1)
        run_rollfs("snapshot", "create", mountpoint, "tuesday")
        start_time = get_time()
        result = run_rollfs("snapshot", "diff", mountpoint, "monday", "tuesday", check=False)
        print(f"diff took {get_time() - start_time:.1f} s; stderr={result.stderr.strip()!r}")
    added_count = sum(line.startswith("+\tjob/") for line in result.stdout.splitlines())
    expected, actual = (0, 1 + WRITER_COUNT * FILE_COUNT), (result.returncode, added_count)
    print(f"(exit status of diff, added paths): expected={expected} actual={actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
