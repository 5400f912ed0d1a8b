"""An overlay, and calls by an ordinary user, for scenarios."""

import os
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager

USER_ID = 1001


@contextmanager
def mount_overlay(root: str) -> Iterator[str]:
    """Yields the mountpoint of an overlay of the directories `lower` and `upper` in `root`."""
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
