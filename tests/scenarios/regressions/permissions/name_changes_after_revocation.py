"""No name changes once another node's chmod, chown, ACL change or sticky bit has excluded the user.

A user on node 1 repeats each kind of change. Node 0 revokes the access, and lists the directory
twice. The user's calls must fail only with the errors of a local filesystem.
"""

import contextlib
import itertools
import multiprocessing
import os
import struct
import time
from collections import Counter
from multiprocessing.synchronize import Event

from fault_cluster import Cluster, exit_with_verdict

USER_ID, GROUP_ID = 1001, 3000
TRIAL_COUNT = 40
ACCESS_ACL = "system.posix_acl_access"


def set_acl(path: str, user_id: int) -> None:
    entries = [(1, 7, -1), (2, 7, user_id), (4, 5, -1), (16, 7, -1), (32, 5, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    os.setxattr(path, ACCESS_ACL, acl)


def set_access(path: str, is_granted: bool) -> None:
    match os.path.basename(path):
        case "chmod":
            os.chmod(path, 0o775 if is_granted else 0o755)
        case "chown":
            os.chown(path, 0, GROUP_ID if is_granted else 0)
        case "acl":
            set_acl(path, USER_ID if is_granted else USER_ID + 1)
        case "sticky":
            os.chmod(path, 0o775 if is_granted else 0o1775)


def run_user(path: str, stop: Event) -> None:
    os.chdir(path)
    os.setgroups([GROUP_ID])
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    calls = [(os.rename, "foreign", "moved"), (os.rename, "moved", "foreign")]
    if not path.endswith("sticky"):
        calls += [(os.mknod, "file"), (os.link, "file", "link"), (os.symlink, "file", "symlink")]
        calls += [(os.mkdir, "directory"), (os.rmdir, "directory")]
        calls += [(os.unlink, name) for name in ("file", "link", "symlink")]
    for function, *arguments in itertools.cycle(calls):
        if stop.is_set():
            return
        with contextlib.suppress(PermissionError, FileExistsError, FileNotFoundError):
            function(*arguments)


def main() -> int:
    violations = Counter()
    context = multiprocessing.get_context("fork")
    with Cluster(2, arguments=["--acl"]) as cluster:
        for variant in ("chmod", "chown", "acl", "sticky"):
            path, stop = cluster.get_path(0, variant), context.Event()
            os.mkdir(path)
            os.mknod(f"{path}/foreign")
            os.chown(path, 0, GROUP_ID)
            os.chmod(path, 0o775)
            user = context.Process(target=run_user, args=(cluster.get_path(1, variant), stop))
            user.start()
            for _ in range(TRIAL_COUNT):
                set_access(path, is_granted=True)
                time.sleep(0.02)
                set_access(path, is_granted=False)
                names = os.listdir(path)
                time.sleep(0.02)
                violations[variant] += os.listdir(path) != names
            stop.set()
            user.join()
            violations[f"error with {variant}"] += user.exitcode != 0
    print(f"late changes and false errors: expected none, actual {dict(+violations) or 'none'}")
    return int(violations.total() > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
