"""In a rootless overlay, a chown and a chmod of a copied-up file apply to access() of its new link.

--control puts the layers on tmpfs.
"""

import os

from fault_cluster import exit_with_verdict
from regressions.permissions.rootless_overlay_link_ignores_chmod import check_link, run_as_user

COMMAND = "/usr/bin/python3 -c 'import os; assert os.access(\"link\", os.W_OK)'"


def is_former_owner_denied() -> bool:
    assert run_as_user(1, COMMAND), "the owner has no write access"
    os.chown("file", 3, 3)
    os.chmod("file", 0o600)
    actual = run_as_user(1, COMMAND)
    print(f"write access of the former owner: expected=False {actual=}")
    return not actual


if __name__ == "__main__":
    exit_with_verdict(lambda: check_link(is_former_owner_denied))
