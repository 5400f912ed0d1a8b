"""overlayfs accepts an upper directory on the volume, and its whiteouts hold on another node."""

import os
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager

from fault_cluster import Cluster, exit_with_verdict, read_file, write_file

EXPECTED_CONTENTS = {"renamed": b"original", "replaced": b"replacing"}


@contextmanager
def mount_overlay(root: str) -> Iterator[str]:
    options = f"lowerdir={root}/lower,upperdir={root}/upper,workdir={root}/work"
    with tempfile.TemporaryDirectory() as merged:
        subprocess.run(["mount", "-t", "overlay", "-o", options, "overlay", merged], check=True)
        try:
            yield merged
        finally:
            subprocess.run(["umount", merged], check=True)


def run_scenario() -> int:
    with Cluster(2) as cluster:
        for name in ("lower/directory", "upper", "work"):
            os.makedirs(cluster.get_path(0, name))
        for name in ("original", "replacing", "replaced", "directory/removed"):
            write_file(cluster.get_path(0, f"lower/{name}"), name.encode())
        with mount_overlay(cluster.get_path(0)) as merged:
            os.rename(f"{merged}/original", f"{merged}/renamed")
            os.rename(f"{merged}/replacing", f"{merged}/replaced")
            os.unlink(f"{merged}/directory/removed")
            os.rmdir(f"{merged}/directory")
        cluster.control_node(0, "kill")
        with mount_overlay(cluster.get_path(1)) as merged:
            contents = {name: read_file(f"{merged}/{name}") for name in os.listdir(merged)}
    print(f"expected {EXPECTED_CONTENTS}, actual {contents}; fsck {cluster.fsck_result.returncode}")
    return int(contents != EXPECTED_CONTENTS or cluster.fsck_result.returncode != 0)


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
