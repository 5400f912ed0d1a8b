"""Callers outside the daemon's PID namespace get the results of a local filesystem.

A user with CAP_FOWNER can change the mode after a remote chown, and the former owner cannot.
The owner's chown(path, -1, -1) clears the set-ID bits. --control runs the daemon in their PID
namespace.
"""

import os
import stat
import subprocess
import sys

from fault_cluster import Cluster, exit_with_verdict, write_file
from pid_namespace import mount_node

USER_ID = 4001


def get_mode(path: str) -> str:
    return f"{stat.S_IMODE(os.stat(path).st_mode):o}"


def change_mode_as_user(path: str, mode: str, capabilities: str) -> str:
    command = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]
    command += [f"--inh-caps={capabilities}", f"--ambient-caps={capabilities}"]
    subprocess.run([*command, "chmod", "--quiet", mode, path], timeout=60)
    return get_mode(path)


def run_test() -> int:
    with Cluster(1) as cluster, mount_node(cluster, "--control" in sys.argv) as mountpoint:
        path = f"{mountpoint}/file"
        write_file(path, b"program")
        os.chmod(path, 0o644)
        os.chown(path, USER_ID, -1)
        os.chown(cluster.get_path(0, "file"), USER_ID + 1, -1)
        actual = [change_mode_as_user(path, "666", "-all")]
        actual.append(change_mode_as_user(path, "600", "+fowner"))
        os.chown(path, 0, -1)
        os.chmod(path, 0o6755)
        os.chown(path, -1, -1)
        actual.append(get_mode(path))
    expected = ["644", "600", "755"]
    print(f"modes: expected {expected}, actual {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(run_test)
