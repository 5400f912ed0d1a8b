"""After the incremental rsync of docs/backup.md, two symbolic links that were split are two files.

A symbolic link has two hard links, and one is replaced by a new link with the same target.
--control gives the new link another target.
"""

import os
import subprocess
import sys
import tempfile

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs
from regressions.backup.rsync_increment_splits_hard_links import INCREMENT_OPTIONS, RSYNC_COMMAND


def main() -> int:
    with Cluster(1) as cluster, tempfile.TemporaryDirectory() as backup_directory:
        root = cluster.get_path(0)
        os.symlink("target", f"{root}/first")
        os.link(f"{root}/first", f"{root}/second", follow_symlinks=False)
        run_rollfs("snapshot", "create", root, "monday")
        subprocess.run([*RSYNC_COMMAND, f"{root}/.snapshots/monday/", backup_directory], check=True)
        os.unlink(f"{root}/second")
        os.symlink("other" if "--control" in sys.argv else "target", f"{root}/second")
        run_rollfs("snapshot", "create", root, "tuesday")
        obsolete_list = f"{cluster.directory}/obsolete"
        options = ["--format", "rsync", "--obsolete-list", obsolete_list]
        changes = subprocess.check_output(
            [BINARY, "snapshot", "diff", root, "monday", "tuesday", *options]
        )
        command = ["xargs", "-0r", "-a", obsolete_list, "rm", "-rf"]
        subprocess.run(command, cwd=backup_directory, check=True)
        source = f"{root}/.snapshots/tuesday/"
        command = [*RSYNC_COMMAND, *INCREMENT_OPTIONS, "--files-from=-", source, backup_directory]
        subprocess.run(command, input=changes, check=True)
        link_count = os.lstat(f"{backup_directory}/first").st_nlink
    print(f"link count in the copy: expected=1 actual={link_count}")
    return int(link_count != 1)


if __name__ == "__main__":
    exit_with_verdict(main)
