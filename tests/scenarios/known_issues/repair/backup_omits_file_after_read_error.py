"""An increment lists a file that the previous backup could not read, once the read error has ended.

A data sector gives medium errors during the full backup, which exits with 23, and then becomes
readable without a write. After the next increment, which exits with 0, the copy must equal the
snapshot. --control omits the errors.
"""

import os
import subprocess
import sys
import tempfile

from disk_image import CHUNK_SIZE, access_image
from fault_cluster import BINARY, KIB, MIB, Cluster, exit_with_verdict, run_rollfs, write_file
from known_issues.repair.backup_omits_scrubbed_file import FULL_SCRIPT, INCREMENT_SCRIPT

DATA, VOLUME_SIZE = b"pixels of frame\n" * 4 * KIB, 128 * MIB


def list_data_offsets(cluster: Cluster) -> list[int]:
    offsets = []
    for offset in range(0, VOLUME_SIZE, CHUNK_SIZE):
        position = access_image(cluster, offset, CHUNK_SIZE).find(DATA[: 4 * KIB])
        if position >= 0:
            offsets.append(offset + position)
    assert offsets, "the image lacks the data"
    return offsets


def main() -> int:
    with Cluster(2, str(VOLUME_SIZE)) as cluster, tempfile.TemporaryDirectory() as backup:
        root = cluster.get_path(0)
        environment = os.environ | {"ROLLFS": BINARY, "FARM": cluster.get_path(1)}
        write_file(f"{root}/frame", DATA)
        run_rollfs("snapshot", "create", root, "monday")
        for offset in [] if "--control" in sys.argv else list_data_offsets(cluster):
            cluster.inject_fault("unreadable-sector", "--offset", offset)
        full = subprocess.run(["sh", "-c", FULL_SCRIPT], env=environment, cwd=backup)
        cluster.inject_fault("heal")
        run_rollfs("snapshot", "create", root, "tuesday")
        increment = subprocess.run(["sh", "-c", INCREMENT_SCRIPT], env=environment, cwd=backup)
        snapshot = cluster.get_path(1, ".snapshots/tuesday")
        difference = subprocess.run(["diff", "-r", snapshot, f"{backup}/farm"])
        assert difference.returncode in (0, 1), "the snapshot is still unreadable"
    print(f"exit status: full={full.returncode} increment={increment.returncode}")
    print(f"exit status of diff: expected=0 actual={difference.returncode}")
    return int(increment.returncode == 0 and difference.returncode != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
