"""A read of damaged data that was written on disk format 1 fails, also after the conversion."""

import errno

from disk_image import flip_bit
from fault_cluster import MIB, Cluster, exit_with_verdict, write_file
from regressions.damage.damaged_data_is_reported import MARKER, find_marker, get_read_error
from releases import FORMAT_1_ARGUMENTS, convert_offline


def main() -> int:
    with Cluster(1, "64M", FORMAT_1_ARGUMENTS) as cluster:
        path = cluster.get_path(0, "frame")
        write_file(path, b"a" * MIB + MARKER + b"b" * MIB)
        convert_offline(cluster)
        cluster.control_node(0, "stop")
        flip_bit(cluster, find_marker(cluster))
        cluster.control_node(0, "start")
        actual = get_read_error(path)
    print(f"errno of the read: expected={errno.EIO} {actual=}")
    return int(actual != errno.EIO)


if __name__ == "__main__":
    exit_with_verdict(main)
