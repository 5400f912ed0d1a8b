"""`--replace` puts only a directory in place of a directory, also of one that is read-only."""

import os

from fault_cluster import Cluster, read_file, run_rollfs, write_file
from tree_comparison import GROUP_ID, USER_ID, assert_failure, assert_same_tree, run_as_user


def check_other_types(root: str) -> None:
    os.mkdir(f"{root}/show")
    write_file(f"{root}/show/frame", b"frame")
    write_file(f"{root}/notes", b"notes")
    os.symlink("show", f"{root}/latest")
    for source in ("notes", "latest/"):
        arguments = ("tree", "copy", f"{root}/{source}", f"{root}/show/", "--replace")
        assert_failure(run_rollfs(*arguments, check=False), "cannot replace the directory")
        assert read_file(f"{root}/show/frame") == b"frame"
    assert sorted(os.listdir(root)) == ["latest", "notes", "show"]


def check_read_only_directory(root: str) -> None:
    os.makedirs(f"{root}/home/asset")
    write_file(f"{root}/home/asset/model", b"old")
    for name in ("home", "home/asset", "home/asset/model"):
        os.chown(f"{root}/{name}", USER_ID, GROUP_ID)
    os.chmod(f"{root}/home/asset", 0o555)
    run_rollfs("snapshot", "create", root, "monday")
    write_file(f"{root}/home/asset/model", b"new")
    result = run_as_user("snapshot", "restore", root, "monday", "home/asset", "--replace")
    assert result.returncode == 0, result.stderr
    assert_same_tree(f"{root}/.snapshots/monday/home/asset", f"{root}/home/asset")
    assert os.listdir(f"{root}/home") == ["asset"]


def main() -> None:
    with Cluster(1) as cluster:
        check_other_types(cluster.get_path(0))
        check_read_only_directory(cluster.get_path(0))
    assert cluster.fsck_result.returncode == 0, cluster.fsck_result.stdout


if __name__ == "__main__":
    main()
