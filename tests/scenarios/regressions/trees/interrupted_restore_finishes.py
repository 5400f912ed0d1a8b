"""A restore appears only when complete, and a repetition on another node keeps the finished files.

The first attempt is killed, the second one loses its node, and the third cannot read one file.
"""

import glob
import json
import os
import subprocess

from fault_cluster import BINARY, KIB, Cluster, run_rollfs, write_file
from file_tree import fill_directory
from mount_state import wait_until
from regressions.backup.backup_omits_file_after_read_error import (
    DATA,
    VOLUME_SIZE,
    list_data_offsets,
)
from tree_comparison import assert_failure, assert_same_tree, create_varied_tree, list_paths


def count_staged_paths(root: str) -> int:
    return sum(len(list_paths(path)) for path in glob.glob(f"{root}/.show.rollfs-partial-*"))


def start_slow_restore(root: str) -> subprocess.Popen[bytes]:
    """Returns once the restore has added some paths."""
    min_path_count = count_staged_paths(root) + 20
    process = subprocess.Popen([BINARY, "snapshot", "restore", root, "old", "show", "--threads=2"])
    assert wait_until(lambda: count_staged_paths(root) >= min_path_count)
    return process


def main() -> None:
    with Cluster(3, str(VOLUME_SIZE), ["--acl"]) as cluster:
        root = cluster.get_path(0)
        restore = ("snapshot", "restore", root, "old", "show", "--json")
        create_varied_tree(f"{root}/show")
        for index in range(5):
            fill_directory(f"{root}/show/{index}", index)
        write_file(f"{root}/show/frame", DATA)
        run_rollfs("snapshot", "create", root, "old")
        run_rollfs("tree", "remove", f"{root}/show")
        for offset in list_data_offsets(cluster, DATA):
            cluster.inject_fault("unreadable-sector", "--offset", offset)
        cluster.control_node(0, "stop")  # Empties its cache.
        cluster.control_node(0, "start")
        cluster.inject_fault("slow-disk", "--latency", "10ms")

        process = start_slow_restore(root)
        assert_failure(run_rollfs(*restore, check=False), "another command")
        process.kill()
        assert process.wait() != 0
        process = start_slow_restore(cluster.get_path(2))
        cluster.control_node(2, "kill")
        assert process.wait() != 0
        cluster.control_node(2, "start")
        cluster.wait_until_healthy()
        assert_failure(run_rollfs(*restore, check=False), "old/show/frame")
        assert not os.path.exists(f"{root}/show")

        cluster.inject_fault("heal")
        report = json.loads(run_rollfs(*restore).stdout)
        assert len(DATA) <= report["byte_count"] < len(DATA) + 200 * KIB, report
        assert_same_tree(f"{root}/.snapshots/old/show", cluster.get_path(1, "show"))
        assert os.listdir(root) == ["show"]


if __name__ == "__main__":
    main()
