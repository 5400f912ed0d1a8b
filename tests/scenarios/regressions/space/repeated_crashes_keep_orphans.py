"""Open, unlinked files survive repeated crashes of one daemon, and of all daemons at once.

Each node holds one file that it has unlinked itself, and one that the next node has unlinked.
"""

import os

from fault_cluster import ControlledCluster, exit_with_verdict, write_file

CRASH_COUNT = 2


def read_content(descriptor: int) -> bytes | str | None:
    try:
        return os.pread(descriptor, 10, 0)
    except OSError as error:
        return error.strerror


def keeps_orphans(node_count: int, crashed_nodes: list[int]) -> bool:
    with ControlledCluster(node_count) as cluster:
        descriptors = []
        for node in range(node_count):
            for unlinking_node in (node, (node + 1) % node_count):
                write_file(cluster.get_path(node, "scratch"), b"data")
                descriptors.append(os.open(cluster.get_path(node, "scratch"), os.O_RDONLY))
                os.unlink(cluster.get_path(unlinking_node, "scratch"))
                os.fsync(descriptors[-1])
        for _ in range(CRASH_COUNT):
            for node in crashed_nodes:
                cluster.control_node(node, "crash")
            cluster.wait_until_healthy()
        contents = set(map(read_content, descriptors))
        for descriptor in descriptors:
            os.close(descriptor)
    print(f"{node_count=} {crashed_nodes=}: expected only data, actual {contents}")
    return contents == {b"data"}


def run_test() -> int:
    cases = [(1, [0]), (3, [1]), (3, [0, 1, 2])]
    return int(not all([keeps_orphans(*case) for case in cases]))


if __name__ == "__main__":
    exit_with_verdict(run_test)
