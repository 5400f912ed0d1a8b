"""`quota set` names the cause when it refuses a directory of a snapshot."""

import os

from fault_cluster import Cluster, exit_with_verdict, run_rollfs


def main() -> int:
    with Cluster(1, "256M") as cluster:
        root = cluster.get_path(0)
        os.mkdir(f"{root}/show")
        run_rollfs("snapshot", "create", root, "monday")
        options = ("--path", f"{root}/.snapshots/monday/show", "--capacity", "1M")
        result = run_rollfs("quota", "set", root, *options, check=False)
    print(f"expected a refusal that names the cause, actual {result.stderr!r}")
    return int(result.returncode == 0 or "has no quota" not in result.stderr)


if __name__ == "__main__":
    exit_with_verdict(main)
