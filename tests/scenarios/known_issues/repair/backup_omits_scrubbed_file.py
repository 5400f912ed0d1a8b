"""An increment lists a file that the previous backup could not read, once a scrub has restored it.

The inode of a file is damaged on the disk while node 0 has it cached. The rsync recipe on node 1
exits with 23. A plain scrub on node 0 restores the inode without a loss. After the next increment,
which exits with 0, the copy must equal the snapshot. --control omits the damage.
"""

import os
import subprocess
import sys
import tempfile
import time

from disk_image import CHECKPOINT_TIMEOUT, SECTOR_SIZE, Layout, access_image
from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs, write_file

FULL_SCRIPT = 'rsync -aHAXS --numeric-ids --modify-window=-1 "$FARM/.snapshots/monday/" farm/'
INCREMENT_SCRIPT = """
set -e
"$ROLLFS" snapshot diff "$FARM" monday tuesday --format rsync --obsolete-list obsolete > changes
(cd farm && xargs -0r rm -rf) < obsolete
rsync -aHAXS --numeric-ids --modify-window=-1 --ignore-times --delete-missing-args --force \\
    --from0 --files-from=changes "$FARM/.snapshots/tuesday/" farm/
"""


def describe_files(root: str) -> dict[str, list[str]]:
    return {
        name: os.listxattr(f"{root}/shots/{name}") for name in sorted(os.listdir(f"{root}/shots"))
    }


def main() -> int:
    with Cluster(2, "256M") as cluster, tempfile.TemporaryDirectory() as backup:
        root, directory = cluster.get_path(0), cluster.get_path(0, "shots")
        environment = os.environ | {"ROLLFS": BINARY, "FARM": cluster.get_path(1)}
        os.mkdir(directory)
        write_file(f"{directory}/frame", b"pixels")
        os.setxattr(f"{directory}/frame", "user.shot", b"10")
        run_rollfs("snapshot", "create", root, "monday")
        time.sleep(CHECKPOINT_TIMEOUT)
        if "--control" not in sys.argv:
            offset = Layout(cluster).get_record_offset(os.stat(f"{directory}/frame").st_ino)
            access_image(cluster, offset, data=bytes(SECTOR_SIZE))
        full = subprocess.run(["sh", "-c", FULL_SCRIPT], env=environment, cwd=backup)
        scrub = run_rollfs("scrub", "start", root, "--wait", check=False)
        run_rollfs("snapshot", "create", root, "tuesday")
        increment = subprocess.run(["sh", "-c", INCREMENT_SCRIPT], env=environment, cwd=backup)
        expected = describe_files(cluster.get_path(1, ".snapshots/tuesday"))
        actual = describe_files(f"{backup}/farm")
    print(f"exit status: full={full.returncode} scrub={scrub.returncode} {increment.returncode=}")
    print(f"files of the copy: {expected=} {actual=}")
    return int(increment.returncode == 0 and expected != actual)


if __name__ == "__main__":
    exit_with_verdict(main)
