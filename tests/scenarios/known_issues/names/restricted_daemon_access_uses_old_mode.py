"""access() follows another node's chmod of a busy file that the daemon cannot reach.

Local writes make the kernel discard the attributes of replies. --control leaves the daemon its
capabilities.
"""

import multiprocessing
import os
import sys

from contention import USER_ID, repeat_in_background, switch_user
from fault_cluster import Cluster, exit_with_verdict, get_time, write_file
from pid_namespace import mount_restricted_node

DURATION_S = 15


def count_wrong_results(local: str, remote: str) -> int:
    os.chdir(local)
    remote_file = os.open(f"{remote}/log", os.O_RDONLY)
    switch_user()
    deadline = get_time() + DURATION_S
    while get_time() < deadline:
        for mode in (0o400, 0o600):
            os.chmod(remote_file, mode)
            if os.access("log", os.W_OK) != (mode == 0o600):
                return 1
    return 0


def main() -> int:
    with Cluster(1) as cluster, mount_restricted_node(cluster, "--control" in sys.argv) as root:
        os.mkdir(remote := cluster.get_path(0, "home"), 0o700)
        write_file(f"{remote}/log", b"data")
        for path in (remote, f"{remote}/log"):
            os.chown(path, USER_ID, USER_ID)
        with (
            open(f"{root}/home/log", "wb", buffering=0) as file,
            repeat_in_background(*[lambda: os.pwrite(file.fileno(), b"data", 0)] * 2),
            multiprocessing.Pool(1) as pool,
        ):
            actual = pool.apply(count_wrong_results, (f"{root}/home", remote))
    print(f"wrong results of access: expected=0 {actual=}")
    return actual


if __name__ == "__main__":
    exit_with_verdict(main)
