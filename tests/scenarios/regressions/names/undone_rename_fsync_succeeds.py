"""An eviction undoes no rename or unlink that returns, even with `-o writeback`.

A node loses its disk, renames one open file, renames a second over a third and unlinks a fourth.
It is evicted and rejoins. Each call must succeed and take effect, and so must the fsync of each
file that still has a name. --control omits the eviction.
"""

import os
import sys
from collections.abc import Callable

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, write_file
from uncommitted_changes import evict_node, get_error, start_call

NAMES = ("renamed", "source", "replaced", "unlinked")
EXPECTED_FILES = {"published": b"renamed", "replaced": b"source"}


def check_changes(run_trigger: Callable[[ControlledCluster, int], object]) -> int:
    with ControlledCluster(3, arguments=("-o", "writeback")) as cluster:
        statuses = cluster.wait_until_healthy()
        node = next(index for index in (1, 2) if not statuses[index]["is_coordinator"])
        root, descriptors = cluster.get_path(node), []
        for name in NAMES:
            write_file(f"{root}/{name}", name.encode())
            descriptors.append(os.open(f"{root}/{name}", os.O_RDONLY))
        cluster.control_node(node, "disconnect-disk")
        calls = [
            start_call(get_error, os.rename, f"{root}/renamed", f"{root}/published"),
            start_call(get_error, os.rename, f"{root}/source", f"{root}/replaced"),
            start_call(get_error, os.unlink, f"{root}/unlinked"),
        ]
        if "--control" not in sys.argv:
            run_trigger(cluster, node)
        cluster.control_node(node, "reconnect-disk")
        errors = [call.result(100) for call in calls]
        cluster.wait_until_healthy()
        errors += [get_error(os.fsync, descriptor) for descriptor in descriptors[:2]]
        for descriptor in descriptors:
            os.close(descriptor)
        names = os.listdir(cluster.get_path(0))
        files = {name: read_file(cluster.get_path(0, name)) for name in names}
    print(f"expected {EXPECTED_FILES} and no error, actual {files} and {errors=}")
    return int(files != EXPECTED_FILES or any(errors))


if __name__ == "__main__":
    exit_with_verdict(lambda: check_changes(evict_node))
