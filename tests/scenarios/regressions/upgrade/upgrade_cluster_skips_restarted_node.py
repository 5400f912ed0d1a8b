"""`upgrade cluster` installs the file that is now at the path from which each daemon was started.

The daemons start from a symbolic link, which a new installation redirects to another directory.
Node 1 has had a live upgrade through that link, and then a crash of its daemon. The command must
change it to the new file, or fail. --control omits the crash.
"""

import os
import shutil
import sys
import tempfile

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs


def install_binary(directory: str, release: str) -> str:
    os.mkdir(f"{directory}/{release}", 0o755)
    path = shutil.copy(BINARY, f"{directory}/{release}/rollfs")
    os.chmod(path, 0o755)
    os.symlink(path, f"{directory}/rollfs.new")
    os.rename(f"{directory}/rollfs.new", f"{directory}/rollfs")
    return path


def main() -> int:
    with tempfile.TemporaryDirectory(dir="/tmp") as directory, Cluster(2) as cluster:
        install_binary(directory, "first")
        for node in range(2):
            run_rollfs("upgrade", "node", cluster.get_path(node), "--binary", f"{directory}/rollfs")
        if "--control" not in sys.argv:
            cluster.control_node(1, "crash")
        cluster.wait_until_healthy()
        expected_path = install_binary(directory, "second")
        result = run_rollfs("upgrade", "cluster", cluster.get_path(0), check=False)
        print(result.stdout + result.stderr, end="")
        statuses = cluster.wait_until_healthy()
        paths = [os.readlink(f"/proc/{status['pid']}/exe") for status in statuses]
    print(
        f"binaries after exit status {result.returncode}: expected={expected_path} actual={paths}"
    )
    return int(result.returncode == 0 and set(paths) != {expected_path})


if __name__ == "__main__":
    exit_with_verdict(main)
