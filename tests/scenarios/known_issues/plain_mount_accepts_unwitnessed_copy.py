"""A plain mount accepts a copy that includes the reservations, once every member of the original
has restarted at another address.
"""

import shutil

from fault_cluster import Cluster, exit_with_verdict, run_rollfs


def run_scenario() -> int:
    with Cluster(1, "64M") as original, Cluster(1, "64M") as copy:
        run_rollfs("cluster", "down", copy.directory)
        original.control_node(0, "pause")
        shutil.copytree(
            f"{original.directory}/image", f"{copy.directory}/image", dirs_exist_ok=True
        )
        for action in ("resume", "stop", "start"):
            original.control_node(0, action)
        mount = run_rollfs("cluster", "up", copy.directory, "--nodes", 1, check=False)
    print(f"expected a refused mount, actual status {mount.returncode}")
    return int(mount.returncode == 0)


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
