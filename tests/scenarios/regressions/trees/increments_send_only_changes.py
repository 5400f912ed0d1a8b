"""An increment is as small as its changes, also after an unreadable file, and keeps its base."""

import json
import os

from fault_cluster import KIB, MIB, Cluster, read_file, run_rollfs, write_file
from mount_state import wait_until
from regressions.backup.backup_omits_file_after_read_error import (
    DATA,
    VOLUME_SIZE,
    list_data_offsets,
)
from snapshot_transfer import list_snapshots, receive_stream, send_snapshot
from tree_comparison import assert_failure, assert_same_tree, create_varied_tree

INCOMPLETE_XATTR = "user.rollfs.incomplete"


class Replication:
    def __init__(self, source: str, replica: str) -> None:
        self.source, self.replica, self.count = source, replica, 0

    def create_stream(self, path: str, *options: str, expected_status: int = 0) -> bytes:
        self.count += 1
        run_rollfs("snapshot", "create", self.source, name := str(self.count))
        base = ["--from", str(self.count - 1)] if self.count > 1 else []
        return send_snapshot(
            self.source, name, "--path", path, *base, *options, expected_status=expected_status
        )

    def check_transfer(self, path: str, max_size: int, *options: str) -> None:
        stream = self.create_stream(path, *options)
        assert len(stream) <= max_size, f"stream_size={len(stream)} {max_size=}"
        receive_stream(self.replica, stream)
        assert_same_tree(f"{self.source}/{path}", self.replica)


def check_sizes(replication: Replication) -> None:
    root = replication.source
    create_varied_tree(f"{root}/shows/alpha")
    write_file(f"{root}/shows/alpha/cache", os.urandom(4 * MIB))
    replication.check_transfer("shows", 8 * MIB)
    replication.check_transfer("shows", 100)
    os.rename(f"{root}/shows/alpha", f"{root}/shows/beta")
    replication.check_transfer("shows", KIB)
    with open(f"{root}/shows/beta/cache", "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), b"x", MIB)
        file.truncate(3 * MIB)
        file.truncate(5 * MIB)
    replication.check_transfer("shows", 5 * KIB)
    os.link(f"{root}/shows/beta/cache", f"{root}/shows/link")
    run_rollfs("seal", f"{root}/shows/beta/program")
    replication.check_transfer("shows", KIB)
    os.rename(f"{root}/shows", f"{root}/archive")
    replication.check_transfer("archive", KIB)
    os.rename(f"{root}/archive", f"{root}/shows")
    os.mkdir(f"{root}/archive")
    replication.check_transfer("archive", KIB)


def check_unreadable_file(cluster: Cluster, replication: Replication) -> None:
    directory, copy = cluster.get_path(1, "archive"), f"{replication.replica}/frame"
    write_file(f"{directory}/frame", DATA)
    write_file(f"{directory}/notes", b"notes")
    for offset in list_data_offsets(cluster, DATA):
        cluster.inject_fault("unreadable-sector", "--offset", offset)
    stream = replication.create_stream("archive", expected_status=1)
    assert_failure(receive_stream(replication.replica, stream, check=False), copy)
    assert read_file(f"{replication.replica}/notes") == b"notes"
    cluster.inject_fault("heal")
    os.chmod(f"{directory}/frame", 0o600)
    receive_stream(replication.replica, replication.create_stream("archive"))
    assert INCOMPLETE_XATTR in os.listxattr(copy) and os.stat(copy).st_size == len(DATA)
    replication.check_transfer("archive", len(DATA) + KIB, "--resend", "archive/frame")


def check_schedule(root: str) -> None:
    run_rollfs("snapshot", "schedule", root, "--weekly", "1")
    assert wait_until(lambda: list_snapshots(root)[-1].startswith("weekly-"))
    send_snapshot(root, name := list_snapshots(root)[-1], "--path", "archive")
    snapshots = json.loads(run_rollfs("snapshot", "list", root, "--json").stdout)["snapshots"]
    assert [entry["is_scheduled"] for entry in snapshots if entry["name"] == name] == [False]


def main() -> None:
    with Cluster(2, str(VOLUME_SIZE), ["--acl"]) as source, Cluster(1, "1G", ["--acl"]) as target:
        replication = Replication(source.get_path(0), target.get_path(0, "replica"))
        check_sizes(replication)
        check_unreadable_file(source, replication)
        check_schedule(source.get_path(0))


if __name__ == "__main__":
    main()
