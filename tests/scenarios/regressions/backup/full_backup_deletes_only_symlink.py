"""The rsync commands of docs/backup.md keep the copy of a directory that has become unreadable.

/shots has a file and a symbolic link, and is backed up. It changes, its bucket is damaged, and two
more backups run. The copy must still have both names. --control omits the damage.
"""

import os
import sys

from backup_recipes import Backup
from disk_image import flip_bit
from fault_cluster import Cluster, exit_with_verdict, write_file
from regressions.damage.second_repair_adopts_leaked_bucket import DAMAGE_OFFSET, list_buckets


def main() -> int:
    with Cluster(1, "128M") as cluster, Backup("rsync", cluster.get_path(0)) as backup:
        shots = cluster.get_path(0, "shots")
        os.mkdir(shots)
        write_file(f"{shots}/frame", b"pixels")
        os.symlink("frame", f"{shots}/latest")
        directory = os.stat(shots).st_ino
        assert backup.run_next(), "the first backup failed"
        write_file(f"{shots}/frame", b"new pixels")
        os.utime(shots)
        cluster.control_node(0, "stop")
        for offset in [] if "--control" in sys.argv else list_buckets(cluster, directory):
            flip_bit(cluster, offset + DAMAGE_OFFSET)
        cluster.control_node(0, "start")
        for _ in range(2):
            backup.run_next()
        actual = sorted(os.listdir(f"{backup.restore_tree()}/shots"))
    print(f"names in the copy of /shots: expected=['frame', 'latest'] {actual=}")
    return int(actual != ["frame", "latest"])


if __name__ == "__main__":
    exit_with_verdict(main)
