"""link succeeds while another node keeps replacing its source, also beside other local callers.

--control replaces another name.
"""

import errno
import os
import secrets
import sys

from contention import check_calls, repeat_in_background
from fault_cluster import Cluster, exit_with_verdict
from regressions.names.link_of_replaced_name_enoent import replace_repeatedly


def main() -> int:
    with Cluster(2, arguments=["--disk-latency", "0us", "--network-rtt", "0us"]) as cluster:
        os.mknod(source := cluster.get_path(0, "latest"))
        replaced_path = cluster.get_path(1, "other" if "--control" in sys.argv else "latest")

        def add_link() -> None:
            os.link(source, path := cluster.get_path(0, secrets.token_hex(8)))
            os.unlink(path)

        with repeat_in_background(
            lambda: replace_repeatedly(replaced_path),
            add_link,
            add_link,
            *[lambda: os.stat(source)] * 2,
        ):
            return check_calls(add_link, errno.ENOENT)


if __name__ == "__main__":
    exit_with_verdict(main)
