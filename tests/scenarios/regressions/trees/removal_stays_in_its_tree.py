"""`tree remove` removes what it is asked to and may remove, and nothing else."""

import json
import os
import subprocess
import time
from pathlib import Path

from fault_cluster import BINARY, Cluster, run_rollfs, write_file
from mount_state import wait_until
from tree_comparison import USER_ID, assert_failure, create_varied_tree, list_paths, run_as_user

DAY = 24 * 3600


def list_names(root: str) -> list[str]:
    return [str(path.relative_to(root)) for path in list_paths(root)[1:]]


def create_files(root: str, names: list[str]) -> None:
    for name in names:
        Path(root, name).parent.mkdir(parents=True, exist_ok=True)
        Path(root, name).touch()


def check_links_and_mounts(root: str) -> None:
    create_files(root, ["outside/file"])
    create_varied_tree(f"{root}/show", link_target=f"{root}/outside")
    os.symlink("outside", f"{root}/link")
    subprocess.run(["mount", "--bind", f"{root}/outside", f"{root}/show/empty"], check=True)
    result = run_rollfs("tree", "remove", f"{root}/show", f"{root}/link/", check=False)
    subprocess.run(["umount", f"{root}/show/empty"], check=True)
    assert_failure(result, "show/empty: it is a mount point")
    assert list_names(root) == ["outside", "outside/file", "show", "show/empty"]
    for path, cause in (
        (root, "mount point"),
        (f"{root}/show/..", "'..'"),
        (f"{root}/x", "No such"),
    ):
        assert_failure(run_rollfs("tree", "remove", path, check=False), cause)
    run_rollfs("tree", "remove", f"{root}/show", f"{root}/outside")
    assert list_names(root) == []


def check_purge(root: str) -> None:
    old_names = ["mixed/old", "new/old", "old", "old/inner", "old/inner/file"]
    create_files(root, ["mixed/new", "mixed/old", "new/old", "old/inner/file"])
    for name in [*old_names, "mixed", "."]:
        os.utime(f"{root}/{name}", (0, time.time() - 91 * DAY))
    os.utime(f"{root}/mixed/new", (0, time.time() - 89 * DAY))
    names, purge = list_names(root), ("tree", "remove", root, "--older-than", "90d")
    report = json.loads(run_rollfs(*purge, "--dry-run", "--json").stdout)
    assert sorted(report["paths"]) == [f"{root}/{name}" for name in old_names], report
    assert list_names(root) == names
    run_rollfs(*purge)
    assert list_names(root) == ["mixed", "mixed/new", "new"]


def check_user(root: str) -> None:
    create_files(root, ["tree/own/file", "tree/foreign/file"])
    for name in (".", "tree", "tree/own"):
        os.chown(f"{root}/{name}", USER_ID, -1)
    result = run_as_user("tree", "remove", f"{root}/tree", "--json")
    assert_failure(result, "Permission denied")
    failures = json.loads(result.stdout)["failures"]
    assert [failure["path"] for failure in failures] == [f"{root}/tree/foreign/file"]
    assert list_names(root) == ["tree", "tree/foreign", "tree/foreign/file"]


def check_moved_directory(cluster: Cluster) -> None:
    """Another node moves an ancestor of the directory that the removal is emptying."""
    root, other_root = cluster.get_path(0, "race"), cluster.get_path(1, "race")
    file_count = 400
    create_files(root, [f"tree/shot/frames/{index}" for index in range(file_count)])
    write_file(f"{root}/other", b"")
    cluster.inject_fault("slow-disk", "--latency", "20ms")
    command = [BINARY, "tree", "remove", f"{root}/tree", "--threads=1"]
    process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    assert wait_until(lambda: len(os.listdir(f"{root}/tree/shot/frames")) < file_count)
    os.rename(f"{other_root}/tree/shot", f"{other_root}/rescued")
    os.symlink("../rescued", f"{other_root}/tree/shot")
    remaining_count = len(os.listdir(f"{other_root}/rescued/frames"))
    cluster.inject_fault("heal")
    assert "has moved" in process.communicate()[1] and process.returncode == 1
    assert len(os.listdir(f"{root}/rescued/frames")) >= remaining_count - 1 > 0


def main() -> None:
    os.umask(0o022)
    with Cluster(2, arguments=["--acl"]) as cluster:
        check_links_and_mounts(cluster.get_path(0))
        check_purge(cluster.get_path(0, "purge"))
        check_user(cluster.get_path(0, "user"))
        check_moved_directory(cluster)


if __name__ == "__main__":
    main()
