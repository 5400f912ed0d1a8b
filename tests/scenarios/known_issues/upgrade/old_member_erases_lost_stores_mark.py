"""On disk format 1, a file with unnoticed lost stores still gives EIO after a chmod by 1.3.0.

The daemon of node 1 crashes, and a job there exits with status 0, which marks its file. Node 2 has
release 1.3.0, and changes the mode. Node 0 reads the file. --control changes the mode on node 0.
"""

import os
import sys
from multiprocessing.connection import Connection

from fault_cluster import ControlledCluster, exit_with_verdict, run_rollfs, write_file
from regressions.mapping.exit_hides_lost_stores import DATA, classify_result, start_process
from shared_mapping import map_file


def run_job(path: str, connection: Connection) -> None:
    mapping = map_file(os.open(path, os.O_RDWR), len(DATA))
    mapping[:] = DATA
    connection.send("stored")
    connection.recv()
    os._exit(0)


def main() -> int:
    with ControlledCluster(3, arguments=["--format", 1]) as cluster:
        old_binary = os.environ["ROLLFS_1_3_0_BINARY"]
        run_rollfs("upgrade", "node", cluster.get_path(2), "--binary", old_binary)
        write_file(cluster.get_path(1, "frame"), bytes(len(DATA)))
        job, connection = start_process(run_job, cluster.get_path(1, "frame"))
        cluster.control_node(1, "crash")
        cluster.wait_until_healthy()
        connection.send("exit")
        actual = [classify_result(job, cluster.get_path(0, "frame"))]
        os.chmod(cluster.get_path(0 if "--control" in sys.argv else 2, "frame"), 0o600)
        actual.append(classify_result(job, cluster.get_path(0, "frame")))
    print(f"result of the job before and after the chmod: expected=none lost {actual=}")
    return int("lost" in actual)


if __name__ == "__main__":
    exit_with_verdict(main)
