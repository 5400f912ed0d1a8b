"""Through overlayfs, the set-ID bits of a file are those that a local upper directory gives.

The upper directory is on the volume. An ordinary user truncates a file of root with mode 6777,
which must clear both bits. Root renames a lower file with mode 4755, whose copy-up must keep the
bit. --control makes both calls on the lower directory, without the overlay.
"""

import sys
from pathlib import Path

from fault_cluster import Cluster, exit_with_verdict
from overlay import mount_overlay, run_as_user

IS_CONTROL = "--control" in sys.argv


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
