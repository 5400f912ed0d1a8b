"""A mount with `-o snapshot` reads the files of a volume that has lost its snapshot table.

--control omits the damage.
"""

import sys

from disk_image import Layout, flip_bit, mount_snapshot
from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs, write_file


def main() -> int:
    with Cluster(1, "128M") as cluster:
        write_file(cluster.get_path(0, "ledger"), b"monday")
        run_rollfs("snapshot", "create", cluster.get_path(0), "monday")
        cluster.control_node(0, "stop")
        if "--control" not in sys.argv:
            flip_bit(cluster, Layout(cluster).get_record_offset(0) + 100)
        try:
            with mount_snapshot(cluster) as mountpoint:
                actual: object = read_file(f"{mountpoint}/ledger")
        except (OSError, AssertionError) as error:
            actual = error
    print(f"content of the file: expected=b'monday' {actual=}")
    return int(actual != b"monday")


if __name__ == "__main__":
    exit_with_verdict(main)
