"""An uninspectable caller without CAP_FOWNER cannot change the owner of another's set-ID file."""

import multiprocessing
import os

from fault_cluster import Cluster, exit_with_verdict
from pid_namespace import mount_node
from regressions.permissions.chown_without_fowner_clears_set_id import try_chown


def main() -> int:
    with Cluster(1) as cluster, mount_node(cluster, is_traced=False) as mountpoint:
        path = cluster.get_path(0, "program")
        os.mknod(path)
        os.chown(path, 1001, 1001)
        os.chmod(path, 0o4755)
        with multiprocessing.get_context("fork").Pool(1) as pool:
            actual = pool.apply(try_chown, (f"{mountpoint}/program",))
    print(f"success of chown: expected=False {actual=}")
    return int(actual)


if __name__ == "__main__":
    exit_with_verdict(main)
