"""The commands of docs/backup.md copy a file that they could not read, once the error has ended.

A data sector gives medium errors during one backup, which must name the file and copy the rest,
and then becomes readable without a write. After the next increment, the copy must equal the
snapshot. That is repeated for a new version of the file, with the same size and time, which fails
an increment. --control omits the errors.
"""

import os
import sys

from backup_recipes import Backup, check_next_backups
from disk_image import CHUNK_SIZE, access_image
from fault_cluster import KIB, MIB, Cluster, exit_with_verdict, write_file

DATA, VOLUME_SIZE = b"pixels of frame\n" * 4 * KIB, 128 * MIB


def list_data_offsets(cluster: Cluster, data: bytes) -> list[int]:
    offsets = []
    for offset in range(0, VOLUME_SIZE, CHUNK_SIZE):
        position = access_image(cluster, offset, CHUNK_SIZE).find(data[: 4 * KIB])
        if position >= 0:
            offsets.append(offset + position)
    assert offsets, "the image lacks the data"
    return offsets


def main() -> int:
    with (
        Cluster(2, str(VOLUME_SIZE)) as cluster,
        Backup("rsync", cluster.get_path(1)) as rsync,
        Backup("restic", cluster.get_path(1)) as restic,
    ):
        directory = cluster.get_path(0, "shots")
        os.mkdir(directory)
        unreadable_name = None if "--control" in sys.argv else "frame"
        is_correct = True
        for data in (DATA, DATA.upper()):
            write_file(f"{directory}/frame", data)
            os.utime(f"{directory}/frame", (1, 1))
            write_file(f"{directory}/notes", data[:6])
            for offset in list_data_offsets(cluster, data) if unreadable_name else []:
                cluster.inject_fault("unreadable-sector", "--offset", offset)
            is_correct &= check_next_backups([rsync, restic], unreadable_name)
            cluster.inject_fault("heal")
            is_correct &= check_next_backups([rsync, restic])
    return int(not is_correct)


if __name__ == "__main__":
    exit_with_verdict(main)
