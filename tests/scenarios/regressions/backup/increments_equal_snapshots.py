"""Both recipes of docs/backup.md reproduce each of several snapshots of a randomly changing tree.

The changes include hard links, symbolic links, ACLs and extended attributes. An argument
replaces the seed.
"""

import contextlib
import os
import random
import shutil
import stat
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs, write_file

SNAPSHOT_COUNT, CHANGE_COUNT = 10, 52
FULL_SCRIPT = """
set -e
rsync -aHAXS --numeric-ids --modify-window=-1 "$FARM/.snapshots/$NEW/" "$BACKUP/rsync/"
restic init
cd "$FARM/.snapshots/$NEW"
restic backup --tag $NEW .
restic restore --tag $NEW latest --target "$BACKUP/restic"
"""
INCREMENT_SCRIPT = """
set -e
for format in restic obsolete; do
  "$ROLLFS" snapshot diff "$FARM" $OLD $NEW --format $format > "$BACKUP/$format.list"
done
"$ROLLFS" snapshot diff "$FARM" $OLD $NEW --format rsync --obsolete-list "$BACKUP/old.list" \\
    > "$BACKUP/rsync.list"
(cd "$BACKUP/rsync" && xargs -0r rm -rf) < "$BACKUP/old.list"
rsync -aHAXS --numeric-ids --modify-window=-1 --ignore-times --delete-missing-args --force \\
    --from0 --files-from="$BACKUP/rsync.list" "$FARM/.snapshots/$NEW/" "$BACKUP/rsync/"
cd "$BACKUP/restic"
xargs -0r rm -rf < "$BACKUP/obsolete.list"
[ -s "$BACKUP/restic.list" ] || exit 0
cd "$FARM/.snapshots/$NEW"
restic backup --tag $NEW --files-from-raw "$BACKUP/restic.list"
restic restore --tag $NEW latest --target "$BACKUP/restic"
"""
ACL_OPTIONS = (["-b"], ["-k"], ["-m", "u:1005:r"], ["-dm", "u:1006:rw"], ["-dm", "o::r"])


def replace_path(path: str, create: Callable[[str], None]) -> None:
    create(f"{path}.new")
    shutil.rmtree(path, ignore_errors=True)
    os.rename(f"{path}.new", path)


def apply_random_change(root: str, generator: random.Random) -> None:
    path, other = (
        "/".join([root, *generator.choices("abc", k=generator.randint(1, 3))]) for _ in range(2)
    )
    name, options = f"user.{generator.choice('xy')}", generator.choice(ACL_OPTIONS)
    changes = (
        lambda: os.makedirs(path),
        lambda: write_file(f"{path}/file", generator.randbytes(9), "ab"),
        lambda: os.link(f"{path}/file", f"{generator.choice((root, other))}/link"),
        lambda: os.rename(path, other),
        lambda: os.rename(f"{path}/file", f"{other}/moved"),
        lambda: os.setxattr(path, name, generator.randbytes(3)),
        lambda: os.removexattr(path, name),
        lambda: subprocess.run(["setfacl", *options, path], capture_output=True),
        lambda: subprocess.run(["setfacl", *options, f"{path}/file"], capture_output=True),
        lambda: shutil.rmtree(path),
        lambda: os.symlink("target", f"{path}/symlink"),
        lambda: os.link(f"{path}/symlink", f"{other}/symlink", follow_symlinks=False),
        lambda: replace_path(f"{path}/symlink", lambda name: os.symlink("target", name)),
        lambda: replace_path(path, lambda name: os.link(f"{other}/file", name)),
    )
    with contextlib.suppress(OSError):
        generator.choices(changes, weights=(4, 4, 2, 2, 2, 2, 2, 4, 2, 0.5, 2, 2, 2, 0.5))[0]()


def describe_tree(root: str, tool: str) -> dict[str, tuple]:
    """Identifies each file by the first of its paths. restic splits linked symbolic links."""
    tree, first_paths = {}, {}
    for path in sorted(Path(root).rglob("*")):
        status, name = path.lstat(), str(path.relative_to(root))
        data = path.read_bytes() if stat.S_ISREG(status.st_mode) else None
        keys = os.listxattr(path, follow_symlinks=False)
        xattrs = {key: os.getxattr(path, key, follow_symlinks=False) for key in keys}
        is_split = tool == "restic" and stat.S_ISLNK(status.st_mode)
        first_path = name if is_split else first_paths.setdefault(status.st_ino, name)
        tree[name] = (status.st_mode, status.st_mtime_ns, data, xattrs, first_path)
    return tree


def main() -> int:
    generator = random.Random(int(sys.argv[2]) if sys.argv[2:] else 1)
    with Cluster(1, arguments=["--acl"]) as cluster, tempfile.TemporaryDirectory() as backup:
        root = cluster.get_path(0)
        environment = os.environ | {
            "ROLLFS": BINARY,
            "FARM": root,
            "BACKUP": backup,
            "RESTIC_REPOSITORY": f"{backup}/repository",
            "RESTIC_CACHE_DIR": f"{backup}/cache",
            "RESTIC_PASSWORD": "test",
        }
        for index in range(SNAPSHOT_COUNT):
            for _ in range(CHANGE_COUNT * (1 if index else 4)):
                apply_random_change(root, generator)
            run_rollfs("snapshot", "create", root, f"day{index}")
            environment |= {"OLD": f"day{index - 1}", "NEW": f"day{index}"}
            command = ["sh", "-c", INCREMENT_SCRIPT if index else FULL_SCRIPT]
            subprocess.run(command, env=environment, stdout=subprocess.DEVNULL, check=True)
            for tool in ("rsync", "restic"):
                expected = describe_tree(f"{root}/.snapshots/day{index}", tool)
                actual = describe_tree(f"{backup}/{tool}", tool)
                for path in sorted(expected | actual):
                    if expected.get(path) != actual.get(path):
                        print(
                            f"{tool} day{index} {path}: {expected.get(path)=} {actual.get(path)=}"
                        )
                        return 1
    return 0


if __name__ == "__main__":
    exit_with_verdict(main)
