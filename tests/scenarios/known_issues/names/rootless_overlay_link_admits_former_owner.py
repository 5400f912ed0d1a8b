"""In a rootless overlay, a chown and a chmod of a copied-up file apply to all uses of its new link.

The former owner tests its access and sets the times through the link.
--control puts the layers on tmpfs.
"""

import os

from fault_cluster import exit_with_verdict
from regressions.permissions.rootless_overlay_link_ignores_chmod import check_link, run_as_user

CALLS = (
    'assert os.access("link", os.W_OK)',
    'os.utime("link", (1, 1))',
)


def run_calls() -> list[bool]:
    return [run_as_user(1, f"/usr/bin/python3 -c 'import os; {call}'") for call in CALLS]


def is_former_owner_denied() -> bool:
    assert all(run_calls()), "a call of the owner failed"
    os.chown("file", 3, 3)
    os.chmod("file", 0o600)
    actual = run_calls()
    expected = [False] * len(CALLS)
    print(f"success of access and utime: {expected=} {actual=}")
    return actual == expected


if __name__ == "__main__":
    exit_with_verdict(lambda: check_link(is_former_owner_denied))
