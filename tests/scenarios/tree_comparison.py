"""Compares everything that a copy or a replica must keep, and builds trees that have all of it."""

import errno
import hashlib
import os
import stat
import subprocess
from pathlib import Path

from fault_cluster import BINARY, KIB, MIB, CommandResult, read_file, run_rollfs, write_file

SEAL_XATTR = "system.rollfs.seal"
USER_ID, GROUP_ID = 54321, 54322


def list_data_ranges(path: Path) -> list[tuple[int, int]]:
    ranges: list[tuple[int, int]] = []
    with open(path, "rb", buffering=0) as file:
        while True:
            try:
                begin = file.seek(ranges[-1][1] if ranges else 0, os.SEEK_DATA)
            except OSError as error:
                assert error.errno == errno.ENXIO, error
                return ranges
            ranges.append((begin, file.seek(begin, os.SEEK_HOLE)))


def read_seal(path: Path | str) -> bytes | None:
    try:
        return os.getxattr(path, SEAL_XATTR, follow_symlinks=False)
    except OSError as error:
        assert error.errno in (errno.ENODATA, errno.EOPNOTSUPP), error
        return None


def list_paths(root: Path | str) -> list[Path]:
    """Returns `root` and all paths below it, without following a symbolic link."""
    below = (
        Path(directory, name)
        for directory, subdirectories, files in os.walk(root)
        for name in subdirectories + files
    )
    return [Path(root), *sorted(below)]


def describe_tree(root: str) -> dict[str, dict[str, object]]:
    tree: dict[str, dict[str, object]] = {}
    first_names: dict[int, str] = {}
    for path in list_paths(root):
        status, name = path.lstat(), str(path.relative_to(root))
        keys = os.listxattr(path, follow_symlinks=False)
        tree[name] = {
            "mode": oct(status.st_mode),
            "owner": (status.st_uid, status.st_gid),
            "modification_time": status.st_mtime_ns,
            "device": status.st_rdev,
            "xattrs": {key: os.getxattr(path, key, follow_symlinks=False) for key in keys},
            "seal": read_seal(path),
            "first_name": first_names.setdefault(status.st_ino, name),
        }
        if stat.S_ISREG(status.st_mode):
            tree[name]["digest"] = hashlib.sha256(read_file(str(path))).hexdigest()
            tree[name]["data_ranges"] = list_data_ranges(path)
        elif stat.S_ISLNK(status.st_mode):
            tree[name]["target"] = os.readlink(path)
    return tree


def assert_same_tree(expected_root: str, actual_root: str) -> None:
    expected, actual = describe_tree(expected_root), describe_tree(actual_root)
    for name in sorted(expected | actual):
        assert expected.get(name) == actual.get(name), (
            f"{actual_root}/{name}:\nexpected={expected.get(name)}\n  actual={actual.get(name)}"
        )


def create_varied_tree(root: str, link_target: str = "missing") -> None:
    """Needs a volume with ACLs."""
    for name in ("empty", "shared/inner", "published", "read_only"):
        os.makedirs(f"{root}/{name}")
    for name in ("plain", "program", "shared/inner/file", "read_only/file", "new\nline\udcff"):
        write_file(f"{root}/{name}", os.urandom(5 * KIB))
    write_file(f"{root}/large", os.urandom(3 * MIB + 1))
    with open(f"{root}/sparse", "wb", buffering=0) as file:
        os.pwrite(file.fileno(), b"data", MIB)
        file.truncate(8 * MIB)
    os.symlink(link_target, f"{root}/symlink")
    os.mkfifo(f"{root}/fifo")
    os.mknod(f"{root}/device", stat.S_IFCHR | 0o600, os.makedev(1, 3))
    for name in ("plain", "symlink"):
        os.link(f"{root}/{name}", f"{root}/shared/{name}", follow_symlinks=False)
    for name in ("program", "symlink", "shared"):
        os.lchown(f"{root}/{name}", USER_ID, GROUP_ID)
    for name, mode in (("program", 0o6755), ("shared", 0o3775), ("read_only", 0o555)):
        os.chmod(f"{root}/{name}", mode)
    for name in ("plain", "shared"):
        os.setxattr(f"{root}/{name}", "user.shot", b"010")
        os.setxattr(f"{root}/{name}", "user.empty", b"")
    subprocess.run(["setfacl", "-m", "u:1005:r", f"{root}/plain"], check=True)
    subprocess.run(["setfacl", "-dm", "u:1006:rw", f"{root}/shared"], check=True)
    write_file(f"{root}/published/unsealed", b"draft")
    run_rollfs("seal", "--on-close", f"{root}/published")
    run_rollfs("seal", f"{root}/large")


def run_as_user(*arguments: str) -> CommandResult:
    """The user need not be able to reach the executable by its path."""
    with open(BINARY, "rb") as binary:
        return subprocess.run(
            [f"/proc/self/fd/{binary.fileno()}", *arguments],
            pass_fds=[binary.fileno()],
            user=USER_ID,
            group=GROUP_ID,
            extra_groups=[],
            capture_output=True,
            text=True,
        )


def assert_failure(result: CommandResult, cause: str) -> None:
    assert result.returncode == 1 and cause in result.stderr, f"expected {cause!r} in {result}"
