"""fsync of a file fails after a crash of the daemon has undone its rename or its unlink.

A node with `-o writeback` loses its disk, renames one open file over a second and unlinks a third.
Its daemon is then killed. The rename or the unlink itself may fail instead.
"""

import errno
import os
import signal
import time

from fault_cluster import ControlledCluster, exit_with_verdict, write_file
from uncommitted_changes import start_call

NAMES = ["renamed", "replaced", "unlinked"]


def main() -> int:
    with ControlledCluster(3, arguments=("-o", "writeback")) as cluster:
        statuses = cluster.wait_until_healthy()
        node = next(index for index in (1, 2) if not statuses[index]["is_coordinator"])
        root, descriptors, reported_names = cluster.get_path(node), {}, []
        for name in NAMES:
            write_file(f"{root}/{name}", b"frame")
            descriptors[name] = os.open(f"{root}/{name}", os.O_RDONLY)
        time.sleep(1.5)
        cluster.control_node(node, "disconnect-disk")
        rename = start_call(os.rename, f"{root}/renamed", f"{root}/replaced")
        unlink = start_call(os.unlink, f"{root}/unlinked")
        os.kill(statuses[node]["pid"], signal.SIGKILL)
        cluster.control_node(node, "reconnect-disk")
        cluster.wait_until_healthy()
        undone_names = [
            name
            for call, names in ((rename, NAMES[:2]), (unlink, NAMES[2:]))
            if not call.exception() and os.path.exists(cluster.get_path(0, names[0]))
            for name in names
        ]
        for name, descriptor in descriptors.items():
            try:
                os.fsync(descriptor)
            except OSError as error:
                if error.errno != errno.EIO:
                    raise
                reported_names.append(name)
            os.close(descriptor)
    print(f"files whose fsync failed: expected={undone_names} actual={reported_names}")
    return int(not set(undone_names) <= set(reported_names))


if __name__ == "__main__":
    exit_with_verdict(main)
