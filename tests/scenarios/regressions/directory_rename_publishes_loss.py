"""No rename publishes a file that has lost acknowledged data, also not that of its directory.

In a writeback directory, a job writes staging/frame while its node loses the disk and rejoins. It
closes the file and renames the directory. --remote-rename lets another node rename the file
instead. --control omits the loss of the disk.
"""

import os
import sys
import time

from fault_cluster import KIB, ControlledCluster, exit_with_verdict, get_time, read_file

CHUNK, TIMEOUT = b"p" * 16 * KIB, 90


def wait_for_eviction(cluster: ControlledCluster) -> None:
    deadline = get_time() + TIMEOUT
    while not (status := cluster.get_status(0)) or len(status["members"]) == cluster.node_count:
        if get_time() > deadline:
            raise RuntimeError(f"node 1 is still a member after TIMEOUT={TIMEOUT} s")
        time.sleep(0.2)


def main() -> int:
    with ControlledCluster(3) as cluster:
        directory = cluster.get_path(1, "renders")
        os.mkdir(directory)
        os.setxattr(directory, "user.rollfs.writeback", b"1")
        os.mkdir(f"{directory}/staging")
        descriptor = os.open(f"{directory}/staging/frame", os.O_CREAT | os.O_WRONLY)
        os.write(descriptor, CHUNK)
        os.fsync(descriptor)
        if "--control" not in sys.argv:
            cluster.control_node(1, "disconnect-disk")
        os.write(descriptor, CHUNK)
        os.close(descriptor)
        if "--control" not in sys.argv:
            wait_for_eviction(cluster)
            cluster.control_node(1, "reconnect-disk")
            cluster.wait_until_healthy()
        published_path = cluster.get_path(0, "renders/done/frame")
        try:
            if "--remote-rename" in sys.argv:
                os.mkdir(f"{directory}/done")
                os.rename(cluster.get_path(0, "renders/staging/frame"), published_path)
            else:
                os.rename(f"{directory}/staging", f"{directory}/done")
        except OSError as error:
            print(f"the loss is reported: {error}")
            return 0
        size = len(read_file(published_path))
    print(f"size of the published frame: expected={2 * len(CHUNK)} actual={size}")
    return int(size != 2 * len(CHUNK))


if __name__ == "__main__":
    exit_with_verdict(main)
