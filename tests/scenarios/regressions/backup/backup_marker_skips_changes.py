"""The commands of docs/backup.md copy everything if the previous run ended after its snapshot.

The second run is killed right after `snapshot create`. The third succeeds, so the copy must equal
its snapshot. --control lets the second run finish.
"""

import os
import sys

from backup_recipes import Backup, check_next_backups
from fault_cluster import Cluster, exit_with_verdict, write_file

CREATE_COMMAND = "rollfs snapshot create /mnt/farm tuesday\n"


def main() -> int:
    with (
        Cluster(1, "128M") as cluster,
        Backup("rsync", cluster.get_path(0)) as rsync,
        Backup("restic", cluster.get_path(0)) as restic,
    ):
        os.mkdir(cluster.get_path(0, "shots"))
        write_file(cluster.get_path(0, "first"), b"1")
        assert check_next_backups([rsync, restic]), "the first backup failed"
        write_file(cluster.get_path(0, "shots/second"), b"2")
        for backup in (rsync, restic):
            script = backup.scripts[0]
            assert CREATE_COMMAND in script, "the manual has changed"
            if "--control" not in sys.argv:
                script = script.replace(CREATE_COMMAND, f"{CREATE_COMMAND}kill -KILL $$\n")
            backup.run_script(script, backup.count)
            backup.count += 1
        write_file(cluster.get_path(0, "third"), b"3")
        is_correct = check_next_backups([rsync])
        is_correct &= restic.run_next()
        stored = restic.run_script("restic find second", 0).stdout
    print(f"restic has the second file: expected=True actual={'second' in stored}")
    return int(not is_correct or "second" not in stored)


if __name__ == "__main__":
    exit_with_verdict(main)
