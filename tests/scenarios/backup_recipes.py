"""Runs the commands of docs/backup.md, as that page has them."""

import os
import re
import subprocess
import tempfile
from pathlib import Path
from typing import Self

from fault_cluster import BINARY

MANUAL_PATH = Path(__file__).parents[2] / "docs/backup.md"
UNREADABLE_FILE_STATUSES = {"rsync": 23, "restic": 3}


class Backup:
    """The backups of `mountpoint` by `tool`, each from a new snapshot."""

    def __init__(self, tool: str, mountpoint: str) -> None:
        section = MANUAL_PATH.read_text().split(f"\n## {tool}\n")[1].split("\n## ")[0]
        self.scripts = re.findall(r"```sh\n(.*?)```", section, re.DOTALL)
        self.tool, self.mountpoint, self.count = tool, mountpoint, 0

    def __enter__(self) -> Self:
        self.directory = tempfile.TemporaryDirectory()
        if self.tool == "restic":
            self.run_script("restic init", 0).check_returncode()
        return self

    def __exit__(self, *_: object) -> None:
        self.directory.cleanup()

    def run_script(self, script: str, index: int) -> subprocess.CompletedProcess[str]:
        """`index` selects the snapshot that stands for tuesday."""
        directory = self.directory.name
        replacements = {
            "rollfs ": f"{BINARY} ",
            "/mnt/farm": self.mountpoint,
            "/backup/": f"{directory}/",
            "/restore": f"{directory}/farm",
            "monday": f"{self.tool}{index - 1}",
            "tuesday": f"{self.tool}{index}",
        }
        script = re.sub("|".join(replacements), lambda match: replacements[match[0]], script)
        environment = os.environ | {
            "RESTIC_REPOSITORY": f"{directory}/repository",
            "RESTIC_CACHE_DIR": f"{directory}/cache",
            "RESTIC_PASSWORD": "test",
        }
        return subprocess.run(
            ["sh", "-c", script], env=environment, cwd=directory, capture_output=True, text=True
        )

    def run_next(self, unreadable_name: str | None = None) -> bool:
        """Returns whether the run succeeds, or else reports the file `unreadable_name`."""
        result = self.run_script(self.scripts[0], self.count)
        self.count += 1
        expected = UNREADABLE_FILE_STATUSES[self.tool] if unreadable_name else 0
        print(f"{self.tool} run {self.count}: {expected=} actual={result.returncode}")
        print(result.stderr, end="")
        return result.returncode == expected and (unreadable_name or "") in result.stderr

    def restore_tree(self) -> str:
        """Returns a directory with the content of the last backup."""
        root = f"{self.directory.name}/farm"
        if self.tool == "restic":
            subprocess.run(["rm", "-rf", root], check=True)
            os.mkdir(root)
            lines = self.scripts[1].splitlines(keepends=True)
            full = "".join(line for line in lines if "tuesday" not in line)
            increment = "".join(line for line in lines if "monday" not in line)
            full_index = self.count - 1
            while os.path.exists(f"{self.directory.name}/restic{full_index}.files"):
                full_index -= 1
            self.run_script(full, full_index + 1).check_returncode()
            for index in range(full_index + 1, self.count):
                self.run_script(increment, index).check_returncode()
        return root

    def get_snapshot_path(self) -> str:
        return f"{self.mountpoint}/.snapshots/{self.tool}{self.count - 1}"

    def list_differences(self, unreadable_name: str | None = None) -> list[str]:
        """Returns the paths that differ between the last backup and its snapshot."""
        expected, actual = (
            {
                str(path.relative_to(root)): (
                    path.is_dir() or path.read_bytes(),
                    {key: os.getxattr(path, key) for key in os.listxattr(path)},
                )
                for directory, subdirectories, files in os.walk(root)
                for name in subdirectories + files
                if (path := Path(directory, name)).name != unreadable_name
            }
            for root in (self.get_snapshot_path(), self.restore_tree())
        )
        return sorted(path for path in expected | actual if expected.get(path) != actual.get(path))


def check_next_backups(backups: list[Backup], unreadable_name: str | None = None) -> bool:
    """Returns whether each next run reports the file `unreadable_name`, and copies all others."""
    is_correct = True
    for backup in backups:
        is_correct &= backup.run_next(unreadable_name)
        differences = backup.list_differences(unreadable_name)
        print(f"paths that differ: expected=[] actual={differences}")
        is_correct &= not differences
    return is_correct
