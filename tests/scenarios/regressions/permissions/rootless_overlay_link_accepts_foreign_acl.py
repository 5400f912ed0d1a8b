"""In a rootless overlay, only the current owner of a copied-up file sets an ACL through its link.

--control puts the layers on tmpfs.
"""

import os

from fault_cluster import exit_with_verdict
from regressions.permissions.rootless_overlay_link_ignores_chmod import check_link, run_as_user

# The owner, the group and others get read and write access.
SETTER_SOURCE = """
import os, struct
entries = b"".join(struct.pack("<HHi", tag, 6, -1) for tag in (0x01, 0x04, 0x20))
os.setxattr("link", "system.posix_acl_access", struct.pack("<I", 2) + entries)
"""


def is_former_owner_denied() -> bool:
    setter = f"/usr/bin/python3 -c '{SETTER_SOURCE}'"
    actual = [run_as_user(1, setter)]
    os.chown("file", 3, 3)
    os.chmod("file", 0o600)
    actual += [run_as_user(1, command) for command in (setter, "cat link")]
    expected = [True, False, False]
    print(f"success of both setxattr calls and of the read: {expected=} {actual=}")
    return actual == expected


if __name__ == "__main__":
    exit_with_verdict(lambda: check_link(is_former_owner_denied, ["--acl"]))
