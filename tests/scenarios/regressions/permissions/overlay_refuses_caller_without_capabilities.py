"""Overlayfs uses the capabilities of its mounter, also for a caller with the mounter's user ID.

The caller has user ID 0 and no capabilities, as in `docker run --cap-drop ALL`. An ordinary user
under `bwrap --overlay` is the same case. --control puts the layers on tmpfs.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from fault_cluster import Cluster, exit_with_verdict
from overlay import mount_overlay

DROP_CAPABILITIES = ["setpriv", "--securebits=+noroot", "--inh-caps=-all", "--bounding-set=-all"]
PROGRAMS = [
    "d = os.open('new', os.O_CREAT | os.O_RDWR); os.fchmod(d, 0o444); os.ftruncate(d, 5)",
    "d = os.open('readable', os.O_RDONLY); os.chmod('readable', 0o200); os.read(d, 1)",
    "os.chmod('unreadable', 0o600)",
    "os.chmod('empty', 0o300); os.rmdir('empty')",
]


def main() -> int:
    failure_count = 0
    with Cluster(1) as cluster, tempfile.TemporaryDirectory() as reference:
        root = reference if "--control" in sys.argv else cluster.get_path(0)
        os.makedirs(f"{root}/lower/empty")
        for name in ("readable", "unreadable"):
            Path(root, "lower", name).write_text("data")
        os.chmod(f"{root}/lower/unreadable", 0)
        with mount_overlay(root) as merged:
            for program in PROGRAMS:
                command = [*DROP_CAPABILITIES, sys.executable, "-c", f"import os; {program}"]
                result = subprocess.run(command, cwd=merged, capture_output=True, text=True)
                print(f"{program}: {result.stderr.splitlines()[-1:] or 'success'}")
                failure_count += result.returncode != 0
    return int(failure_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
