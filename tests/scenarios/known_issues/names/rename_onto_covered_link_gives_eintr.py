"""A rename onto a hard link that is a mountpoint in another mount namespace gives no EINTR.

Another node has just removed a second link of the file. --control omits the mount.
"""

import contextlib
import subprocess
import sys

from fault_cluster import Cluster, exit_with_verdict
from regressions.names.rename_onto_link_gives_eintr import check_rename

SCRIPT = 'mount --bind /dev/null "$0" && echo ready && exec cat'


def main() -> int:
    with Cluster(2) as cluster, contextlib.ExitStack() as containers:

        def cover_target(path: str) -> None:
            command = ["unshare", "--mount", "sh", "-c", SCRIPT, path]
            container = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            containers.enter_context(container)
            assert container.stdout.readline() == b"ready\n", f"the mount on {path} failed"

        return check_rename(cluster, "config", None if "--control" in sys.argv else cover_target)


if __name__ == "__main__":
    exit_with_verdict(main)
