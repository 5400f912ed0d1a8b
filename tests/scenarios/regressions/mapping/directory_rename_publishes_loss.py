"""No rename publishes a file that has lost acknowledged data, also not that of its directory.

Through a shared mapping, a job writes staging/frame while its node loses the disk and rejoins. It
closes the file and renames the directory. --remote-rename lets another node rename the file
instead. --control omits the loss of the disk.
"""

import os
import sys

from fault_cluster import KIB, ControlledCluster, exit_with_verdict, read_file, write_file
from uncommitted_changes import STORED_DATA, evict_node, hold_stores

CHUNK = b"p" * 16 * KIB


def main() -> int:
    with ControlledCluster(3) as cluster:
        directory = cluster.get_path(1, "renders")
        os.mkdir(directory)
        os.mkdir(f"{directory}/staging")
        write_file(f"{directory}/staging/frame", CHUNK)
        with hold_stores(cluster, "renders/staging/frame"):
            if "--control" not in sys.argv:
                evict_node(cluster, 1)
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
        content = read_file(published_path)[: len(STORED_DATA)]
    print(f"start of the published frame: expected={STORED_DATA} actual={content}")
    return int(content != STORED_DATA)


if __name__ == "__main__":
    exit_with_verdict(main)
