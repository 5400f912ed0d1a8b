"""After a restore and a growth by release 1.2.0, a repair moves no discarded file to /lost+found.

The added groups still have the valid records of the history that the restore has discarded.
"""

import os

from disk_image import CHUNK_SIZE, Layout, access_image, get_disk_url
from fault_cluster import MIB, Cluster, exit_with_verdict, run_rollfs
from releases import convert_offline


def run_scenario() -> int:
    with Cluster(
        1, "64M", ["--disk-latency", "0us", "--binary", os.environ["ROLLFS_1_2_0_BINARY"]]
    ) as cluster:
        mountpoint = cluster.get_path(0)
        cluster.control_node(0, "stop")
        chunks = {
            offset: access_image(cluster, offset, CHUNK_SIZE)
            for offset in range(0, 64 * MIB, CHUNK_SIZE)
        }
        cluster.control_node(0, "start")
        cluster.inject_fault("grow-disk", "--size", 256 * MIB)
        run_rollfs("grow", mountpoint)
        for index in range(5000):  # The original groups have 3,072 records.
            os.mknod(f"{mountpoint}/discarded-{index}")
        cluster.control_node(0, "stop")
        for offset, data in chunks.items():
            access_image(cluster, offset, data=data)
        run_rollfs("fsck", get_disk_url(cluster), "--repair")
        cluster.control_node(0, "start", "--binary", os.environ["ROLLFS_1_2_0_BINARY"])
        run_rollfs("grow", mountpoint)
        cluster.control_node(0, "stop")
        access_image(cluster, Layout(cluster).group_offsets[0] + 100, data=b"damaged!")
        run_rollfs("fsck", get_disk_url(cluster), "--repair")
        convert_offline(cluster)
        file_count = sum(len(files) for _, _, files in os.walk(mountpoint))
    print(f"expected 0 files, actual {file_count}")
    return int(file_count > 0)


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
