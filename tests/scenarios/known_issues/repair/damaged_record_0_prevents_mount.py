"""A volume with a snapshot stays usable after one bit of record 0 is damaged.

--control omits the damage.
"""

import sys

from disk_image import Layout, flip_bit
from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs, write_file


def main() -> int:
    with Cluster(1, "256M") as cluster:
        path = cluster.get_path(0, "ledger")
        write_file(path, b"monday")
        run_rollfs("snapshot", "create", cluster.get_path(0), "monday")
        cluster.control_node(0, "stop")
        if "--control" not in sys.argv:
            flip_bit(cluster, Layout(cluster).get_record_offset(0) + 100)
        result = cluster.control_node(0, "start", check=False)
        actual = result.stderr if result.returncode else read_file(path)
    print(f"file after a mount without a repair: expected b'monday', {actual=}")
    return int(actual != b"monday")


if __name__ == "__main__":
    exit_with_verdict(main)
