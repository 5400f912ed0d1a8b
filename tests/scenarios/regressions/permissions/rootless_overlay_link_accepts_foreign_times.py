"""In a rootless overlay, a former owner cannot set times or attributes through a file's new link.

--control puts the layers on tmpfs.
"""

import os

from fault_cluster import exit_with_verdict
from regressions.permissions.rootless_overlay_link_ignores_chmod import check_link, run_as_user

CALLS = ('os.utime("link", (1, 1))', 'os.utime("link")', 'os.setxattr("link", "user.a", b"b")')


def run_calls(user_id: int) -> list[bool]:
    return [run_as_user(user_id, f"/usr/bin/python3 -c 'import os; {call}'") for call in CALLS]


def has_current_permissions() -> bool:
    actual = {"owner": run_calls(1), "writer": run_calls(2)}
    os.chown("file", 3, 3)
    os.chmod("file", 0o644)
    actual["former owner"] = run_calls(1)
    expected = {"owner": [True] * 3, "writer": [False, True, True], "former owner": [False] * 3}
    print(f"success of {CALLS}: {expected=} {actual=}")
    return actual == expected


if __name__ == "__main__":
    exit_with_verdict(lambda: check_link(has_current_permissions))
