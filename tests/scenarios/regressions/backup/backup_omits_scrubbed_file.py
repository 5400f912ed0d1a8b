"""The commands of docs/backup.md copy an unreadable file once a scrub has restored it.

The inode of a file is damaged on the disk while node 0 has it cached. Two backups on node 1 must
name the file and copy the rest. A plain scrub on node 0 restores the inode without a loss. After
the next increment, the copy must equal the snapshot. That is repeated with a new file, which an
increment meets first. --control omits the damage.
"""

import os
import sys
import time

from backup_recipes import Backup, check_next_backups
from disk_image import CHECKPOINT_TIMEOUT, SECTOR_SIZE, Layout, access_image
from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file


def main() -> int:
    with (
        Cluster(2, "256M") as cluster,
        Backup("rsync", cluster.get_path(1)) as rsync,
        Backup("restic", cluster.get_path(1)) as restic,
    ):
        root = cluster.get_path(0)
        os.mkdir(f"{root}/shots")
        is_correct = True
        for path in (f"{root}/shots/frame", f"{root}/movie"):
            write_file(path, b"pixels")
            os.setxattr(path, "user.shot", b"10")
            time.sleep(CHECKPOINT_TIMEOUT)
            unreadable_name = None if "--control" in sys.argv else os.path.basename(path)
            if unreadable_name:
                offset = Layout(cluster).get_record_offset(os.stat(path).st_ino)
                access_image(cluster, offset, data=bytes(SECTOR_SIZE))
            for index in range(2):
                write_file(f"{root}/shots/notes{index}", path.encode())
                is_correct &= check_next_backups([rsync, restic], unreadable_name)
            run_rollfs("scrub", "start", root, "--wait")
            is_correct &= check_next_backups([rsync, restic])
    return int(not is_correct)


if __name__ == "__main__":
    exit_with_verdict(main)
