"""`tree copy` and `snapshot restore` keep all attributes, and stay within the caller's rights."""

import json
import os
import subprocess

from fault_cluster import Cluster, read_file, run_rollfs, write_file
from tree_comparison import (
    GROUP_ID,
    USER_ID,
    assert_failure,
    assert_same_tree,
    create_varied_tree,
    describe_tree,
    run_as_user,
)


def check_copy(root: str, other_root: str) -> None:
    os.mkdir(f"{root}/target")
    subprocess.run(["setfacl", "-dm", "u:1007:rwx", f"{root}/target"], check=True)
    run_rollfs("seal", "--on-close", f"{root}/target")
    report = json.loads(run_rollfs("tree", "copy", f"{root}/show", f"{root}/v2", "--json").stdout)
    assert (report["file_count"], report["directory_count"], report["failures"]) == (13, 6, [])
    assert_same_tree(f"{root}/show", f"{other_root}/v2")
    run_rollfs("tree", "copy", f"{root}/show/", f"{root}/target")
    assert_same_tree(f"{root}/show", f"{other_root}/target/show")
    result = run_rollfs("tree", "copy", f"{root}/show", f"{root}/target", check=False)
    assert_failure(result, "exists")
    assert os.listdir(f"{root}/target") == ["show"]
    run_rollfs("tree", "copy", f"{root}/v2", f"{root}/v2/empty/itself")
    assert os.listdir(f"{root}/v2/empty/itself/empty") == []


def check_restore(root: str) -> None:
    run_rollfs("snapshot", "create", root, "monday")
    snapshot = f"{root}/.snapshots/monday"
    restore = ("snapshot", "restore", root, "monday")
    write_file(f"{root}/show/added", b"new")
    assert_failure(run_rollfs(*restore, "show", check=False), "--replace")
    assert_failure(run_rollfs(*restore, "show/added", "--replace", check=False), "No such file")
    assert_failure(run_rollfs(*restore, "../show", check=False), "'..'")
    assert read_file(f"{root}/show/added") == b"new"
    run_rollfs(*restore, "/show/", "--replace")
    assert_same_tree(f"{snapshot}/show", f"{root}/show")

    run_rollfs("tree", "remove", f"{root}/show")
    os.symlink("outside", f"{root}/show")
    assert_failure(run_rollfs(*restore, "show/plain", check=False), "symbolic link")
    os.unlink(f"{root}/show")
    run_rollfs(*restore, "show/shared/inner")
    assert_same_tree(f"{snapshot}/show/shared/inner", f"{root}/show/shared/inner")
    assert os.stat(f"{root}/show/shared").st_uid == USER_ID


def check_user(root: str) -> None:
    source, home = f"{root}/public", f"{root}/home"
    for path in (source, f"{source}/read_only", home):
        os.mkdir(path)
    for name, mode in (("secret", 0o600), ("program", 0o6755), ("read_only/file", 0o444)):
        write_file(f"{source}/{name}", b"data")
        os.setxattr(f"{source}/{name}", "user.shot", b"010")
        os.chmod(f"{source}/{name}", mode)
    for path in (source, f"{source}/read_only"):
        os.chmod(path, 0o555)
    os.chown(home, USER_ID, GROUP_ID)
    assert_failure(run_as_user("tree", "copy", source, f"{home}/copy"), f"{source}/secret")
    modes = {name: entry["mode"] for name, entry in describe_tree(home).items()}
    assert modes == {
        ".": "0o40755",
        "copy": "0o40555",
        "copy/program": "0o100755",
        "copy/read_only": "0o40555",
        "copy/read_only/file": "0o100444",
    }, modes
    assert os.getxattr(f"{home}/copy/read_only/file", "user.shot") == b"010"
    assert_failure(run_as_user("tree", "copy", source, f"{root}/denied"), "Permission denied")


def main() -> None:
    os.umask(0o022)
    with Cluster(2, arguments=["--acl"]) as cluster:
        root = cluster.get_path(0)
        os.mkdir(f"{root}/outside")
        expected_outside = describe_tree(f"{root}/outside")
        create_varied_tree(f"{root}/show", link_target=f"{root}/outside")
        check_copy(root, cluster.get_path(1))
        check_restore(root)
        check_user(root)
        assert describe_tree(f"{root}/outside") == expected_outside
        assert not [name for name in os.listdir(root) if name.startswith(".")]
    assert cluster.fsck_result and cluster.fsck_result.returncode == 0, cluster.fsck_result


if __name__ == "__main__":
    main()
