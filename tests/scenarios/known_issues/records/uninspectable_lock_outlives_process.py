"""The POSIX lock of an uninspectable process ends with it, also after a close during its wait.

--control omits that close.
"""

from fault_cluster import Cluster, exit_with_verdict
from pid_namespace import mount_node
from regressions.locks.posix_lock_outlives_process import is_locked_after_exit


def main() -> int:
    with Cluster(1) as cluster, mount_node(cluster, is_traced=False) as mountpoint:
        actual = is_locked_after_exit(f"{mountpoint}/file", cluster.get_path(0, "file"))
    print(f"locked after the exit: expected=False {actual=}")
    return int(actual)


if __name__ == "__main__":
    exit_with_verdict(main)
