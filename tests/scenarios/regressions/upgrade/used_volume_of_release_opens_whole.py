"""A volume that release 1.3.0 has used and left in a crash opens whole in this binary.

It has snapshots, quotas, seals, ACLs, orphans, a file with lost data, and a log to replay on each
node. The release describes it before the crash, and this binary must give the same description,
also after a remount.
"""

import contextlib
import errno
import json
import os
import re
import subprocess
import time

from fault_cluster import (
    BINARY,
    KIB,
    MIB,
    ControlledCluster,
    exit_with_verdict,
    get_time,
    read_file,
    run_rollfs,
    write_file,
)
from file_tree import describe_file, fill_directory
from uncommitted_changes import get_error

RELEASE = os.environ["ROLLFS_1_3_0_BINARY"]
NODE_COUNT, USER_ID, ORPHAN_COUNT, RECLAIM_TIMEOUT = 2, 61001, 20, 60
SNAPSHOTS = ("first", "second")
PROTECTED_DATA, LAST_DATA = b"p" * 4 * KIB, b"only in the log"


def run_command(*arguments: str) -> str:
    return subprocess.run(arguments, check=True, capture_output=True, text=True).stdout


def use_volume(cluster: ControlledCluster) -> None:
    root, show = cluster.get_path(0), cluster.get_path(0, "show")
    os.makedirs(f"{show}/published")
    for name in ("open", "orphans"):
        os.mkdir(f"{root}/{name}")
    os.setxattr(f"{root}/open", "user.rollfs.durability", b"close")
    run_command("setfacl", "-m", f"user:{USER_ID}:r-x,default:user:{USER_ID}:rw-", show)
    run_command(RELEASE, "quota", "set", root, "--path", show, "--capacity", "32M")
    run_command(RELEASE, "quota", "set", root, "--path", f"{root}/orphans", "--inodes", "100")
    run_command(RELEASE, "quota", "set", root, "--user", str(USER_ID), "--inodes", "1")
    run_command(RELEASE, "seal", "--on-close", f"{show}/published")
    write_file(f"{show}/published/texture", os.urandom(100 * KIB))
    for index, name in enumerate((SNAPSHOTS[0], "destroyed", SNAPSHOTS[1])):
        directory = cluster.get_path(index % NODE_COUNT, f"show/{name}")
        fill_directory(directory, index)
        run_command(RELEASE, "snapshot", "create", root, name)
        write_file(f"{directory}/3", os.urandom(6 * KIB), "r+b")
        os.unlink(f"{directory}/4")
        os.rename(f"{show}/{name}/5", f"{show}/moved-{index}")
    run_command(RELEASE, "snapshot", "destroy", root, "destroyed")
    run_command(RELEASE, "seal", f"{show}/moved-0")
    run_command("setfacl", "-m", f"user:{USER_ID}:---", f"{show}/moved-1")
    os.chown(f"{show}/moved-2", USER_ID, USER_ID)
    with open(f"{show}/reserved", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, MIB)


def list_quotas(binary: str, root: str) -> dict[str, tuple[int, ...]]:
    quotas = json.loads(run_command(binary, "quota", "list", root, "--json"))["quotas"]
    fields = ("used_bytes", "max_bytes", "used_inodes", "max_inodes")
    return {f"{quota['type']} {quota['id']}": tuple(map(quota.get, fields)) for quota in quotas}


def describe_volume(binary: str, root: str) -> dict[str, object]:
    return {
        "files": describe_file(f"{root}/show"),
        "snapshot names": sorted(os.listdir(f"{root}/.snapshots")),
        **{name: describe_file(f"{root}/.snapshots/{name}/show") for name in SNAPSHOTS},
        "diff": sorted(run_command(binary, "snapshot", "diff", root, *SNAPSHOTS).splitlines()),
        "quotas": list_quotas(binary, root),
        "seals": [
            os.getxattr(f"{root}/show/{name}", "system.rollfs.seal")
            for name in ("published", "published/texture", "moved-0")
        ],
    }


def crash_with_open_files(cluster: ControlledCluster) -> None:
    descriptors = []
    for index in range(ORPHAN_COUNT):
        path = cluster.get_path(index % NODE_COUNT, f"orphans/{index}")
        descriptors.append(os.open(path, os.O_RDWR | os.O_CREAT))
        os.unlink(path)
        os.write(descriptors[-1], bytes(64 * KIB))
        os.fsync(descriptors[-1])
    write_file(cluster.get_path(1, "open/frame"), PROTECTED_DATA)
    descriptors.append(os.open(cluster.get_path(1, "open/frame"), os.O_WRONLY | os.O_APPEND))
    for _ in range(4):  # The first two are not deferred.
        os.write(descriptors[-1], b"unprotected")
    for node in range(NODE_COUNT):
        write_file(cluster.get_path(node, f"last-{node}"), LAST_DATA)
        cluster.control_node(node, "kill")
    for descriptor in descriptors:
        with contextlib.suppress(OSError):
            os.close(descriptor)


def start_nodes(cluster: ControlledCluster) -> None:
    for node in range(NODE_COUNT):
        cluster.control_node(node, "start", "--binary", BINARY)


def find_differences(expected: dict[str, object], root: str) -> list[str]:
    deadline = get_time() + RECLAIM_TIMEOUT
    while list_quotas(BINARY, root) != expected["quotas"] and get_time() < deadline:
        time.sleep(0.5)  # The orphans count until they are freed.
    actual = describe_volume(BINARY, root)
    return [name for name in expected if actual[name] != expected[name]]


def find_unenforced_rules(root: str) -> list[str]:
    def can_user_read(name: str) -> bool:
        command = ["cat", f"{root}/show/{name}"]
        return not subprocess.run(command, user=USER_ID, capture_output=True).returncode

    write_file(f"{root}/show/published/new", b"data")
    with open(f"{root}/open/frame", "rb") as marked, open(f"{root}/show/large", "wb") as large:
        results = {
            "log": all(read_file(f"{root}/last-{node}") == LAST_DATA for node in range(NODE_COUNT)),
            "protected data": os.pread(marked.fileno(), len(PROTECTED_DATA), 0) == PROTECTED_DATA,
            "loss mark": get_error(os.pread, marked.fileno(), 1, len(PROTECTED_DATA)) == errno.EIO,
            "directory quota": get_error(os.posix_fallocate, large.fileno(), 0, 32 * MIB)
            == errno.EDQUOT,
            "user quota": get_error(os.chown, large.name, USER_ID, -1) == errno.EDQUOT,
            "seal": get_error(os.truncate, f"{root}/show/moved-0", 0) == errno.EPERM,
            "seal on close": get_error(os.truncate, f"{root}/show/published/new", 0) == errno.EPERM,
            "ACL": can_user_read("moved-0") and not can_user_read("moved-1"),
            "default ACL": f"user:{USER_ID}:rw-" in run_command("getfacl", "-n", large.name),
        }
    for name in ("published/new", "large"):
        os.unlink(f"{root}/show/{name}")
    return [name for name, is_enforced in results.items() if not is_enforced]


def main() -> int:
    with ControlledCluster(NODE_COUNT, arguments=["--binary", RELEASE, "--acl"]) as cluster:
        use_volume(cluster)
        expected = describe_volume(RELEASE, cluster.get_path(1))
        crash_with_open_files(cluster)
        start_nodes(cluster)
        logs = b"".join(read_file(f"{cluster.directory}/logs/node-{node}.log") for node in (0, 1))
        if not re.search(rb"replayed the log of slot \d+: [1-9]", logs):
            return 2
        failures = find_differences(expected, cluster.get_path(0))
        for node in range(NODE_COUNT):
            cluster.control_node(node, "stop")
        start_nodes(cluster)
        root = cluster.get_path(1)
        failures += find_differences(expected, root) + find_unenforced_rules(root)
        for name in SNAPSHOTS:
            run_rollfs("snapshot", "destroy", root, name, "--wait")
    problem_count = json.loads(cluster.fsck_result.stdout)["problem_count"]
    print(f"expected no failure and no problem, actual {failures=} {problem_count=}")
    return int(bool(failures or problem_count))


if __name__ == "__main__":
    exit_with_verdict(main)
