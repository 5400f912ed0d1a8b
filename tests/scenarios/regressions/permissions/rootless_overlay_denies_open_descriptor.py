"""In a rootless overlay, a descriptor stays readable after a link and a chmod of its file.

The descriptor is from before the copy-up. --control puts the layers on tmpfs.
"""

import os

from fault_cluster import exit_with_verdict
from regressions.permissions.rootless_overlay_link_ignores_chmod import check_link, run_as_user

READER_SOURCE = """
import os
descriptor = os.open("other", os.O_RDONLY)
os.link("other", "other_link")
os.chmod("other", 0o200)
os.read(descriptor, 4)
"""


def can_read_descriptor() -> bool:
    with open("../../lower/home/other", "w") as file:
        file.write("data")
    os.chown("../../lower/home/other", 1, 1)
    actual = run_as_user(1, f"/usr/bin/python3 -c '{READER_SOURCE}'")
    print(f"success of the read: expected=True {actual=}")
    return actual


if __name__ == "__main__":
    exit_with_verdict(lambda: check_link(can_read_descriptor))
