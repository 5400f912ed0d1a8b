"""A node that has lost writes can rename the file once another node has truncated and rewritten it.

The rewrite precedes the rejoin, or follows a refused link and `sync FILE` on the other node.
--control only rewrites after the rejoin.
"""

import contextlib
import os
import subprocess
import sys

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, write_file
from uncommitted_changes import hold_stores

NAMES = ("early", "reported")


def main() -> int:
    with ControlledCluster(3) as cluster:
        for name in NAMES:
            write_file(cluster.get_path(1, name), b"first")
        early, reported = (cluster.get_path(0, name) for name in NAMES)
        with hold_stores(cluster, *NAMES):
            cluster.control_node(1, "crash")
            if "--control" not in sys.argv:
                write_file(early, b"complete")
        assert read_file(cluster.get_path(1, "reported")) == b"first", "no write was lost"
        if "--control" in sys.argv:
            write_file(early, b"complete")
        else:
            with contextlib.suppress(OSError):
                os.link(reported, f"{reported}.link")
            subprocess.run(["sync", reported], check=False)
        write_file(reported, b"complete")
        errors = {}
        for name in NAMES:
            try:
                os.rename(cluster.get_path(1, name), cluster.get_path(1, f"{name}.done"))
            except OSError as error:
                errors[name] = error.errno
    print(f"errors of rename: expected none, actual {errors}")
    return int(bool(errors))


if __name__ == "__main__":
    exit_with_verdict(main)
