"""Random calls of several users have the same results and modes as on tmpfs.

Each call is made in a directory of the volume and in one of tmpfs, first directly and then through
an overlay. Two further series have more kinds of calls: one through an overlay, without hard links,
and one in which random nodes make each call and read the modes. Arguments replace the seeds.
"""

import errno
import os
import random
import stat
import struct
import sys
import tempfile
from collections.abc import Callable
from contextlib import ExitStack

from fault_cluster import Cluster, exit_with_verdict
from overlay import mount_overlay

SEEDS = [int(argument) for argument in sys.argv[2:] if argument.isdigit()] or range(9)
CALL_COUNT = 400
GROUPS_BY_USER = {0: [0], 1001: [2001], 1002: [2002, 2001], 1003: [2003]}
GROUP_IDS = [0, 2001, 2002, 2003]
DIRECTORIES = ["first", "second"]
NAMES = [f"{directory}/{name}" for directory in DIRECTORIES for name in "abc"]
FILE_MODES = [0o600, 0o644, 0o660, 0o666, 0o2666, 0o2676, 0o4766, 0o6777]
DIRECTORY_MODES = [0o755, 0o770, 0o777, 0o777, 0o1777, 0o1777, 0o2777, 0o3775]
ACL_XATTR, CAPABILITY_XATTR = "system.posix_acl_access", "security.capability"
DEFAULT_ACL_XATTR = "system.posix_acl_default"
CAPABILITIES = struct.pack("<5I", 0x02000001, 1 << 13, 0, 0, 0)

Call = Callable[[], object]


def use_file(path: str, flags: int, action: Callable[[int], object], mode: int = 0) -> None:
    descriptor = os.open(path, flags, mode)
    try:
        action(descriptor)
    finally:
        os.close(descriptor)


def check_access(path: str, mask: int) -> None:
    if not os.access(path, mask, effective_ids=True):
        raise OSError(errno.EACCES, f"access with {mask=} is refused")


def choose_call(generator: random.Random, has_all_calls: bool, has_links: bool) -> tuple[str, Call]:
    name, other_name = generator.sample(NAMES, 2)
    path = generator.choice([name] * 4 + DIRECTORIES)
    mode = generator.choice(DIRECTORY_MODES if path in DIRECTORIES else FILE_MODES)
    user_id = generator.choice([-1, *GROUPS_BY_USER])
    group_id = generator.choice([-1, *GROUP_IDS])
    entries = [(1, 7, -1), (2, 7, 1003), (4, 5, -1)]
    entries += [(tag, generator.choice([0, 5, 7]), -1) for tag in (16, 32)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    calls: dict[str, Call] = {
        f"create {name} {mode:o}": lambda: use_file(name, os.O_CREAT | os.O_WRONLY, int, mode),
        f"read {path}": lambda: use_file(path, os.O_RDONLY, int),
        f"write {name}": lambda: use_file(name, os.O_WRONLY, lambda file: os.write(file, b"x")),
        f"O_TRUNC {name}": lambda: use_file(name, os.O_WRONLY | os.O_TRUNC, int),
        f"truncate {name}": lambda: os.truncate(name, 3),
        f"chmod {path} {mode:o}": lambda: os.chmod(path, mode),
        f"chown {path} {user_id}:{group_id}": lambda: os.chown(path, user_id, group_id),
        f"setfacl {path} {entries}": lambda: os.setxattr(path, ACL_XATTR, acl),
        f"setcap {name}": lambda: os.setxattr(name, CAPABILITY_XATTR, CAPABILITIES),
        f"setfattr {path}": lambda: os.setxattr(path, "user.note", b"text"),
        f"touch {path}": lambda: os.utime(path),
        f"utime {path}": lambda: os.utime(path, (1, 1)),
        f"unlink {name}": lambda: os.unlink(name),
        f"rename {name} {other_name}": lambda: os.rename(name, other_name),
    }
    if has_all_calls:
        mask, parent = generator.randint(1, 7), os.path.dirname(name)
        calls |= {
            f"access {path} {mask}": lambda: check_access(path, mask),
            f"mkdir {name} {mode:o}": lambda: os.mkdir(name, mode),
            f"mkfifo and unlink {name}": lambda: (os.mkfifo(name), os.unlink(name)),
            f"rmdir {name}": lambda: os.rmdir(name),
            f"setfacl -d {parent} {entries}": lambda: os.setxattr(parent, DEFAULT_ACL_XATTR, acl),
            f"setfacl -k {parent}": lambda: os.setxattr(parent, DEFAULT_ACL_XATTR, acl[:4]),
            f"getfattr {path}": lambda: os.getxattr(path, "user.note"),
            f"setfattr -x {path}": lambda: os.removexattr(path, "user.note"),
            f"fallocate {name}": lambda: use_file(
                name, os.O_WRONLY, lambda file: os.posix_fallocate(file, 0, 9)
            ),
        }
    if has_links:
        calls[f"link {name} {other_name}"] = lambda: os.link(name, other_name)
    return generator.choice(list(calls.items()))


def populate_directory(root: str, generator: random.Random) -> None:
    for path in DIRECTORIES + NAMES:
        is_directory = path in DIRECTORIES
        path = f"{root}/{path}"
        (os.mkdir if is_directory else os.mknod)(path)
        os.chown(path, generator.choice(list(GROUPS_BY_USER)), generator.choice(GROUP_IDS))
        os.chmod(path, generator.choice(DIRECTORY_MODES if is_directory else FILE_MODES))
        if not is_directory and generator.random() < 0.3:
            os.setxattr(path, CAPABILITY_XATTR, CAPABILITIES)


def describe_file(path: str) -> str:
    if not os.path.exists(path):
        return "absent"
    status, names = os.stat(path), sorted(os.listxattr(path))
    return f"{stat.S_IMODE(status.st_mode):o} {status.st_uid}:{status.st_gid} {names}"


def run_call(root: str, observed_root: str, user_id: int, call: Call) -> dict[str, str]:
    os.chdir(root)
    os.setgroups(GROUPS_BY_USER[user_id])
    os.setegid(GROUPS_BY_USER[user_id][0])
    os.seteuid(user_id)
    try:
        call()
        result = "success"
    except OSError as error:
        result = errno.errorcode[error.errno]
    os.seteuid(0)
    os.setegid(0)
    os.chdir(observed_root)
    state = {path: describe_file(path) for path in DIRECTORIES + NAMES}
    os.chdir("/")
    return {"result": result, **state}


def has_same_results(
    parents: list[str], seed: int, uses_overlay: bool, has_all_calls: bool
) -> bool:
    """`parents` has the directory in tmpfs, and then the mountpoint of each node."""
    with ExitStack() as stack:
        roots = []
        directory_name = f"{seed}-{uses_overlay}-{has_all_calls}"
        for parent in parents[:2]:
            root = f"{parent}/{directory_name}"
            os.makedirs(f"{root}/lower")
            populate_directory(f"{root}/lower", random.Random(seed))
            roots.append(
                stack.enter_context(mount_overlay(root)) if uses_overlay else f"{root}/lower"
            )
        roots += [f"{parent}/{directory_name}/lower" for parent in parents[2:]]
        generator, previous = random.Random(seed), run_call(roots[0], roots[0], 0, int)
        node_generator = random.Random(seed)
        for index in range(CALL_COUNT):
            user_id = generator.choice(list(GROUPS_BY_USER))
            description, call = choose_call(generator, has_all_calls, has_links=len(parents) > 2)
            expected = run_call(roots[0], roots[0], user_id, call)
            root, observed_root = node_generator.choices(roots[1:], k=2)
            actual = run_call(root, observed_root, user_id, call)
            if expected != actual:
                print(
                    f"{seed=} {uses_overlay=} {has_all_calls=} {index=} {user_id=}: {description}"
                )
                for key in (key for key in expected if expected[key] != actual[key]):
                    print(
                        f"{key}: was={previous[key]} expected={expected[key]} actual={actual[key]}"
                    )
                return False
            previous = expected
    return True


def main() -> int:
    os.umask(0)
    with Cluster(2, arguments=["--acl"]) as cluster, tempfile.TemporaryDirectory() as reference:
        parents = [reference, cluster.get_path(0)]
        results = [
            has_same_results(parents, seed, uses_overlay, has_all_calls)
            for uses_overlay, has_all_calls in ((False, False), (True, False), (True, True))
            for seed in SEEDS
        ]
        parents.append(cluster.get_path(1))
        results += [
            has_same_results(parents, seed, uses_overlay=False, has_all_calls=True)
            for seed in SEEDS
        ]
    print(f"runs that differ from tmpfs: expected=0 actual={results.count(False)}")
    return int(not all(results))


if __name__ == "__main__":
    exit_with_verdict(main)
