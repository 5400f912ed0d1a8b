"""Replicas of a volume and of a subtree equal each snapshot of a randomly changing tree.

Transfers are cut off, killed, or lose the receiver's node, and replicas are changed and then
forced. An argument replaces the seed.
"""

import contextlib
import os
import random
import shutil
import stat
import subprocess
import sys
import time
from pathlib import Path

from fault_cluster import BINARY, KIB, Cluster, run_rollfs
from snapshot_transfer import list_snapshots, receive_stream, send_snapshot
from tree_comparison import SEAL_XATTR, assert_failure, assert_same_tree, list_paths

ROUND_COUNT, CHANGE_COUNT, NODE_KILL_ROUND = 12, 60, 5
ACL_OPTIONS = (["-b"], ["-k"], ["-m", "u:1005:r"], ["-dm", "u:1006:rw"])
SUBTREE = "show"


def change_data(path: Path, generator: random.Random) -> None:
    offset, size = (generator.randrange(1, generator.choice((9, 200)) * KIB) for _ in range(2))
    kind = generator.choice(("write",) * 4 + ("truncate", "copy", "-p", "-z", "-n"))
    with open(os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW), "r+b", buffering=0) as file:
        if kind == "write":
            os.pwrite(file.fileno(), generator.randbytes(size), offset)
        elif kind == "truncate":
            file.truncate(offset)
            file.truncate(size)
        elif kind == "copy":
            os.copy_file_range(file.fileno(), file.fileno(), size, 0, size + offset)
        else:
            command = ["fallocate", kind, "-o", str(offset), "-l", str(size), path]
            subprocess.run(command, capture_output=True)


def apply_random_changes(root: str, generator: random.Random, change_count: int) -> None:
    for _ in range(change_count):
        paths = list_paths(root)
        directories = [path for path in paths if stat.S_ISDIR(path.lstat().st_mode)]
        files = [path for path in paths if stat.S_ISREG(path.lstat().st_mode)]
        movable = [path for path in paths[1:] if path != Path(root, SUBTREE)]
        with contextlib.suppress(OSError):
            apply_random_change(generator, directories, files, movable)


def apply_random_change(
    generator: random.Random, directories: list[Path], files: list[Path], movable: list[Path]
) -> None:
    directory = generator.choice(directories)
    new = directory / generator.choice(("a", "a.b", "b", "c", "d", "e"))
    path, other = (generator.choice(movable or [new]) for _ in range(2))
    file = generator.choice(files or [directory])
    node, key = generator.choice((file, directory)), f"user.{generator.choice('xy')}"
    acl_command = ["setfacl", *generator.choice(ACL_OPTIONS), node]

    def create_file() -> None:
        new.touch(exist_ok=False)
        change_data(new, generator)

    def swap_names() -> None:
        if not path.is_relative_to(other) and not other.is_relative_to(path):
            path.rename(temporary := path.with_name("swap"))
            other.rename(path)
            temporary.rename(other)

    changes = (
        (5, new.mkdir),
        (8, create_file),
        (10, lambda: change_data(file, generator)),
        (4, lambda: os.link(path, new, follow_symlinks=False)),
        (6, lambda: path.rename(new)),
        (2, swap_names),
        (2, path.unlink),
        (0.5, lambda: path.is_dir() and shutil.rmtree(path)),
        (1, lambda: new.symlink_to("missing/target")),
        (0.5, lambda: os.mkfifo(new)),
        (2, lambda: os.setxattr(node, key, generator.randbytes(3))),
        (1, lambda: os.removexattr(node, key)),
        (2, lambda: subprocess.run(acl_command, capture_output=True)),
        (1, lambda: node.chmod(generator.randrange(0o10000))),
        (1, lambda: os.lchown(path, generator.randrange(3), generator.randrange(3))),
        (1, lambda: os.utime(node, (1, generator.randrange(99)))),
        (1, lambda: os.setxattr(node, SEAL_XATTR, b"on-close" if node.is_dir() else b"sealed")),
        (0.5, lambda: os.removexattr(directory, SEAL_XATTR)),
    )
    weights, functions = zip(*changes, strict=True)
    generator.choices(functions, weights)[0]()


def kill_receiver(cluster: Cluster, directory: str, stream: bytes, delay: float | None) -> None:
    """Without a `delay`, kills the receiver's node instead, and withholds the stream's end."""
    command = [BINARY, "snapshot", "receive", directory]
    with subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0) as process:
        assert process.stdin
        process.stdin.write(stream[: None if delay else -1])
        time.sleep(delay or 0.1)
        if delay:
            process.stdin.close()
            time.sleep(delay)
            process.kill()
        else:
            cluster.control_node(0, "kill")
    if not delay:
        cluster.control_node(0, "start")
        cluster.wait_until_healthy()


def transfer_with_faults(
    cluster: Cluster, directory: str, stream: bytes, index: int, generator: random.Random
) -> None:
    fault = generator.choice(("none", "cut", "cut", "kill", "kill", "change"))
    print(f"round {index}: {fault=} stream_size={len(stream)}")
    options = []
    if index == NODE_KILL_ROUND:
        kill_receiver(cluster, directory, stream, None)
    elif fault == "cut":
        part = stream[: generator.randrange(len(stream))]
        assert_failure(receive_stream(directory, part, check=False), "truncated")
    elif fault == "kill":
        kill_receiver(cluster, directory, stream, generator.uniform(0.001, 0.1))
    elif fault == "change" and index > 0:
        apply_random_changes(directory, generator, CHANGE_COUNT // 2)
        assert_failure(receive_stream(directory, stream, check=False), "has changed")
        options = ["--force"]
    receive_stream(directory, stream, *options)


def main() -> None:
    generator = random.Random(int(sys.argv[2]) if sys.argv[2:] else 1)
    with (
        Cluster(2, arguments=["--acl"]) as source,
        Cluster(1, arguments=["--acl"]) as volume_replica,
        Cluster(1, arguments=["--acl"]) as subtree_replica,
    ):
        root = source.get_path(0)
        os.mkdir(f"{root}/{SUBTREE}")
        for index in range(ROUND_COUNT):
            apply_random_changes(source.get_path(index % 2), generator, CHANGE_COUNT)
            apply_random_changes(f"{root}/{SUBTREE}", generator, CHANGE_COUNT // 3)
            name = f"day{index:02}"
            run_rollfs("snapshot", "create", root, name)
            options = ["--from", f"day{index - 1:02}"] if index else []
            for cluster, path in ((volume_replica, ""), (subtree_replica, SUBTREE)):
                stream = send_snapshot(root, name, *options, "--path", path)
                transfer_with_faults(cluster, cluster.get_path(0, path), stream, index, generator)
                for replica in (path, f".snapshots/{name}/{path}"):
                    expected = f"{root}/.snapshots/{name}/{path}"
                    assert_same_tree(expected, cluster.get_path(0, replica))
                assert list_snapshots(cluster.get_path(0)) == list_snapshots(root)
    for cluster in (source, volume_replica, subtree_replica):
        assert cluster.fsck_result and cluster.fsck_result.returncode == 0, cluster.fsck_result


if __name__ == "__main__":
    main()
