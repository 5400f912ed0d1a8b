"""`secret rotate` works after one node has been back on release 1.3.1.

The secret is rotated, the cluster is rolled back, and node 1 runs 1.3.1, where a job calls
fallocate. After its upgrade and the finalize, node 0 rotates the secret again. --control omits the
fallocate.
"""

import os
import sys

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs
from releases import PREVIOUS_BINARY


def main() -> int:
    with Cluster(2) as cluster:
        first, second = cluster.get_path(0), cluster.get_path(1)
        run_rollfs("secret", "rotate", first)
        run_rollfs("upgrade", "rollback", first)
        run_rollfs("upgrade", "node", second, "--binary", PREVIOUS_BINARY)
        if "--control" not in sys.argv:
            with open(f"{second}/file", "wb") as file:
                os.posix_fallocate(file.fileno(), 0, 4096)
        run_rollfs("upgrade", "node", second, "--binary", BINARY)
        run_rollfs("upgrade", "finalize", first)
        result = run_rollfs("secret", "rotate", first, check=False)
        print(result.stdout + result.stderr, end="")
    print(f"exit status of the second rotation: expected=0 actual={result.returncode}")
    return int(result.returncode != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
