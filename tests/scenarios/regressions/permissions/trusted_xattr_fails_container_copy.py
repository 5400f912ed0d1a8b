"""Root without CAP_SYS_ADMIN, as in a container, lists only the extended attributes it can read.

Its copy-up in an overlay keeps the others. --control uses tmpfs instead of the volume.
"""

import os
import subprocess
import sys

from fault_cluster import Cluster, exit_with_verdict, write_file
from overlay import mount_overlay

WITHOUT_CAPABILITY = ["setpriv", "--bounding-set=-sys_admin", "--inh-caps=-sys_admin"]
LISTER_SOURCE = "import os, sys; print(*os.listxattr(sys.argv[1]))"


def main() -> int:
    with Cluster(1) as cluster:
        root = cluster.directory if "--control" in sys.argv else cluster.get_path(0)
        os.mkdir(f"{root}/lower")
        write_file(path := f"{root}/lower/file", b"data")
        os.setxattr(path, "trusted.note", b"value")
        command = [*WITHOUT_CAPABILITY, sys.executable, "-c", LISTER_SOURCE, path]
        actual = [subprocess.check_output(command, text=True).split(), os.listxattr(path)]
        with mount_overlay(root) as merged:
            subprocess.run([*WITHOUT_CAPABILITY, "chmod", "600", f"{merged}/file"], check=True)
            actual.append(os.listxattr(f"{merged}/file"))
    expected = [[], ["trusted.note"], ["trusted.note"]]
    print(f"names without and with the capability, and after a copy-up: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
