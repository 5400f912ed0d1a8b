"""After a remote chgrp, an owner outside the new group can neither set set-group-ID nor undo it.

The kernel checks fchmod and fchown against the group that it has stored. A user who does not own a
file must also not clear its set-ID bits with chown(-1, -1), even from a user namespace.
"""

import contextlib
import ctypes
import os
from collections.abc import Iterator

from fault_cluster import Cluster, exit_with_verdict, run_rollfs

USER, OTHER_GROUP, NEW_GROUP = 61001, 61002, 61003
CLONE_NEWUSER = 0x10000000


@contextlib.contextmanager
def act_as_user() -> Iterator[None]:
    os.setegid(USER)
    os.seteuid(USER)
    try:
        with contextlib.suppress(PermissionError):
            yield
    finally:
        os.seteuid(0)
        os.setegid(0)


def chown_in_user_namespace(descriptor: int) -> None:
    if (child_id := os.fork()) == 0:
        result = ctypes.CDLL(None).unshare(CLONE_NEWUSER)
        with contextlib.suppress(OSError):
            os.fchown(descriptor, -1, -1)
        os._exit(result != 0)
    if os.waitpid(child_id, 0)[1] != 0:
        raise RuntimeError("unshare(CLONE_NEWUSER) failed")


def run_test() -> int:
    cases = {
        "set_group_id": (USER, USER, 0o755, lambda file: os.fchmod(file, 0o2750)),
        "undo_chgrp": (USER, OTHER_GROUP, 0o755, lambda file: os.fchown(file, -1, OTHER_GROUP)),
        "empty_chown": (0, 0, 0o4755, lambda file: os.fchown(file, -1, -1)),
        "user_namespace": (0, 0, 0o4755, chown_in_user_namespace),
    }
    actual = []
    with Cluster(2) as cluster:
        run_rollfs("upgrade", "rollback", cluster.get_path(0))  # No chown reaches the other kernel.
        for name, (user_id, group_id, mode, change_file) in cases.items():
            path = cluster.get_path(0, name)
            os.mknod(path)
            os.chown(path, user_id, group_id)
            with open(cluster.get_path(1, name)) as file:
                os.chown(path, -1, NEW_GROUP)
                os.chmod(path, mode)
                with act_as_user():
                    change_file(file.fileno())
            actual.append((oct(os.stat(path).st_mode & 0o7777), os.stat(path).st_gid))
    expected = [(oct(mode), NEW_GROUP) for mode in (0o750, 0o755, 0o4755, 0o4755)]
    print(f"(mode, group) after {list(cases)}: expected {expected}, actual {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(run_test)
