"""`rollfs snapshot diff` reads the shared directories of snapshots that release 1.3.0 has stored.

Between two snapshots, three nodes of that release fill two new directories concurrently, and
remove one of them. The diff after their upgrade must need no comparison of all files.
"""

import multiprocessing
import os
import shutil

from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file
from releases import convert_offline

NODE_COUNT, WRITER_COUNT, FILE_COUNT = 3, 6, 200


def write_frames(directory: str, writer: int) -> None:
    for frame in range(FILE_COUNT):
        write_file(f"{directory}/{writer}-{frame}.exr", b"frame")


def main() -> int:
    with Cluster(NODE_COUNT, arguments=["--binary", os.environ["ROLLFS_1_3_0_BINARY"]]) as cluster:
        mountpoint = cluster.get_path(0)
        run_rollfs("snapshot", "create", mountpoint, "monday")
        for name in ("kept", "removed"):
            os.mkdir(cluster.get_path(0, name))
            tasks = [(cluster.get_path(i % NODE_COUNT, name), i) for i in range(WRITER_COUNT)]
            with multiprocessing.get_context("fork").Pool(WRITER_COUNT) as pool:
                pool.starmap(write_frames, tasks, chunksize=1)
        shutil.rmtree(cluster.get_path(0, "removed"))
        run_rollfs("snapshot", "create", mountpoint, "tuesday")
        convert_offline(cluster)
        result = run_rollfs("snapshot", "diff", mountpoint, "monday", "tuesday", check=False)
    added_count = sum(line.startswith("+\t") for line in result.stdout.splitlines())
    expected = (0, "", 1 + WRITER_COUNT * FILE_COUNT)
    actual = (result.returncode, result.stderr, added_count)
    print(f"(exit status, stderr, added paths): expected={expected} actual={actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
