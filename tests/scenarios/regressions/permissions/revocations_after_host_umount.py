"""The scenarios of revoked permissions also pass in a container after `umount` on the host."""

import subprocess
import sys
from pathlib import Path

import host_umount
from fault_cluster import BINARY, VIOLATION_EXIT_STATUS, exit_with_verdict

SCENARIOS = ["acl_removal_on_directory", "directory_changes_after_chmod"]


def main() -> int:
    command = [sys.executable, host_umount.__file__, BINARY]
    statuses = [
        subprocess.run([*command, Path(__file__).with_stem(name)]).returncode for name in SCENARIOS
    ]
    print(f"exit statuses of {SCENARIOS}: expected=0 actual={statuses}")
    return 1 if VIOLATION_EXIT_STATUS in statuses else 2 if any(statuses) else 0


if __name__ == "__main__":
    exit_with_verdict(main)
