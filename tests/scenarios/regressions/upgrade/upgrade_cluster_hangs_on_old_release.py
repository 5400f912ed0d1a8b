"""`upgrade cluster` changes every member to the installed file, or refuses it without a change.

The cluster runs this release at protocol 1.3, and the package of 1.3.1 is installed again.
--control installs another copy of this release.
"""

import os
import shutil
import subprocess
import sys
import tempfile

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs
from releases import PREVIOUS_BINARY

TIMEOUT = 45


def install_binary(source: str, path: str) -> None:
    os.rename(shutil.copy(source, f"{path}.new"), path)


def main() -> int:
    with (
        tempfile.TemporaryDirectory(dir="/tmp") as directory,
        Cluster(2, arguments=["-o", "max_protocol=1.3"]) as cluster,
    ):
        path = f"{directory}/rollfs"
        install_binary(BINARY, path)
        for node in range(2):
            run_rollfs("upgrade", "node", cluster.get_path(node), "--binary", path)
        install_binary(BINARY if "--control" in sys.argv else PREVIOUS_BINARY, path)
        try:
            outcome: object = run_rollfs(
                "upgrade", "cluster", cluster.get_path(0), check=False, timeout=TIMEOUT
            ).returncode
        except subprocess.TimeoutExpired:
            outcome = f"no result after {TIMEOUT} s"
        releases = [status["software_version"] for status in cluster.wait_until_healthy()]
    print(f"expected=an exit status and one release actual={outcome}, {releases}")
    return int(isinstance(outcome, str) or len(set(releases)) > 1)


if __name__ == "__main__":
    exit_with_verdict(main)
