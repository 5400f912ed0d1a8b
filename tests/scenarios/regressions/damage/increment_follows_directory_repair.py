"""The rsync recipe of docs/backup.md gives an equal copy after the repair of a copied directory.

The inode, the index or the bucket of the directory is damaged after the full copy. One of its files
is removed after the repair, and another has a second link elsewhere.
"""

import contextlib
import os
import subprocess
import tempfile

from disk_image import SECTOR_SIZE, Layout, access_image, flip_bit
from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs, write_file
from regressions.backup.increments_equal_snapshots import describe_tree
from regressions.backup.rsync_increment_splits_hard_links import INCREMENT_OPTIONS, RSYNC_COMMAND

INDEX_RECORD_OFFSET, RECORD_COUNT, BUCKET_TYPE = 112, 64, 10


def find_records(cluster: Cluster, number: int) -> dict[str, int]:
    """Returns the disk offsets of the three records of directory `number`."""
    layout = Layout(cluster)
    inode = layout.get_record_offset(number)
    index = int.from_bytes(access_image(cluster, inode + INDEX_RECORD_OFFSET, 8), "little")
    for record in range(max(number - RECORD_COUNT, 1), number + RECORD_COUNT):
        sector = access_image(cluster, layout.get_record_offset(record), SECTOR_SIZE)
        if sector[4] == BUCKET_TYPE and b"removed" in sector:
            bucket = layout.get_record_offset(record)
            return {"inode": inode, "index": layout.get_record_offset(index), "bucket": bucket}
    raise AssertionError("the directory has no bucket")


def has_violation(structure: str) -> bool:
    with Cluster(1, "256M") as cluster, tempfile.TemporaryDirectory() as backup:
        root, obsolete_list = cluster.get_path(0), f"{cluster.directory}/obsolete"
        for name in ("job", "job/child", "other"):
            os.mkdir(f"{root}/{name}")
        for name in ("job/removed", "job/linked", "job/child/frame"):
            write_file(f"{root}/{name}", name.encode())
        os.link(f"{root}/job/linked", f"{root}/other/link")
        number = os.stat(f"{root}/job").st_ino
        run_rollfs("snapshot", "create", root, "monday")
        subprocess.run([*RSYNC_COMMAND, f"{root}/.snapshots/monday/", backup], check=True)
        cluster.control_node(0, "stop")
        flip_bit(cluster, find_records(cluster, number)[structure] + 100)
        cluster.control_node(0, "start")
        run_rollfs("scrub", "start", root, "--repair", "--wait")
        with contextlib.suppress(FileNotFoundError):  # The bucket has lost the name.
            os.unlink(f"{root}/job/removed")
        run_rollfs("snapshot", "create", root, "tuesday")
        command = [BINARY, "snapshot", "diff", root, "monday", "tuesday", "--format", "rsync"]
        is_refused = subprocess.run(command, capture_output=True).returncode != 0
        diff = subprocess.run([*command, "--obsolete-list", obsolete_list], stdout=subprocess.PIPE)
        if diff.returncode != 0:
            return True
        subprocess.run(["xargs", "-0r", "-a", obsolete_list, "rm", "-rf"], cwd=backup, check=True)
        source = f"{root}/.snapshots/tuesday/"
        command = [*RSYNC_COMMAND, *INCREMENT_OPTIONS, "--files-from=-", source, backup]
        subprocess.run(command, input=diff.stdout, check=True)
        expected, actual = (describe_tree(path, "rsync") for path in (source, backup))
    paths = [path for path in expected | actual if expected.get(path) != actual.get(path)]
    print(f"{structure}: {is_refused=} without the obsolete list; differing {paths=}")
    return bool(paths) or not is_refused


if __name__ == "__main__":
    exit_with_verdict(lambda: int(any(map(has_violation, ("inode", "index", "bucket")))))
