"""Through overlayfs, the set-ID bits of a file are those that a local upper directory gives.

The upper directory is on the volume. An ordinary user truncates a file of root with mode 6777,
which must clear both bits. Root renames a lower file with mode 4755, whose copy-up must keep the
bit. --control makes both calls on the lower directory, without the overlay.
"""

import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from fault_cluster import Cluster, exit_with_verdict

IS_CONTROL = "--control" in sys.argv
USER_ID = 1001


@contextmanager
def mount_overlay(root: str) -> Iterator[str]:
    for name in ("lower", "upper", "work"):
        os.makedirs(f"{root}/{name}", exist_ok=True)
    options = f"lowerdir={root}/lower,upperdir={root}/upper,workdir={root}/work"
    with tempfile.TemporaryDirectory() as merged:
        subprocess.run(["mount", "-t", "overlay", "-o", options, "overlay", merged], check=True)
        try:
            yield merged
        finally:
            subprocess.run(["umount", merged], check=True)


def run_as_user(directory: str, *command: str) -> str:
    """Returns the standard error of `command`, or "success"."""
    result = subprocess.run(
        command,
        cwd=directory,
        user=USER_ID,
        group=USER_ID,
        extra_groups=[],
        capture_output=True,
        text=True,
    )
    return result.stderr.strip() if result.returncode else "success"


def main() -> int:
    with Cluster(1) as cluster:
        lower = Path(cluster.get_path(0, "lower"))
        lower.mkdir()
        (lower / "program").write_text("program")
        (lower / "program").chmod(0o4755)
        with mount_overlay(cluster.get_path(0)) as merged:
            directory = lower if IS_CONTROL else Path(merged)
            (directory / "writable").write_text("program")
            (directory / "writable").chmod(0o6777)
            if run_as_user(str(directory), "truncate", "--size", "3", "writable") != "success":
                return 2
            (directory / "program").rename(directory / "renamed")
            actual = [f"{(directory / name).stat().st_mode:o}" for name in ("writable", "renamed")]
    expected = ["100777", "104755"]
    print(f"modes after the truncation and the rename: expected={expected} actual={actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
