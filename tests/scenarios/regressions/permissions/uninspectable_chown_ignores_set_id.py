"""An uninspectable chown(path, -1, -1) of another user's set-ID file has the result of tmpfs."""

import multiprocessing
import os

from fault_cluster import Cluster, exit_with_verdict, write_file
from pid_namespace import mount_node
from uncommitted_changes import get_error


def get_chown_result(path: str) -> tuple[int | None, str]:
    write_file(path, b"program")
    os.chmod(path, 0o6755)
    with multiprocessing.get_context("fork").Pool(1, os.setuid, (1001,)) as pool:
        error = pool.apply(get_error, (os.chown, path, -1, -1))
    return error, oct(os.stat(path).st_mode)


def main() -> int:
    with Cluster(1) as cluster, mount_node(cluster, is_traced=False) as mountpoint:
        expected = get_chown_result(f"{cluster.directory}/local_file")
        actual = get_chown_result(f"{mountpoint}/file")
    print(f"errno of chown and mode: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
