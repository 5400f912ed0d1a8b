"""In a rootless overlay, a copied-up file and its new hard link have one inode number.

--control puts the layers on tmpfs.
"""

import os

from fault_cluster import exit_with_verdict
from regressions.permissions.rootless_overlay_link_ignores_chmod import check_link


def has_same_inode() -> bool:
    actual = os.path.samefile("file", "link")
    print(f"equality of st_ino: expected=True {actual=}")
    return actual


if __name__ == "__main__":
    exit_with_verdict(lambda: check_link(has_same_inode))
