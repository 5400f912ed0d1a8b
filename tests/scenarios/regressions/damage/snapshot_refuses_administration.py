"""Commands that change the disk fail on a snapshot mount, which keeps its writes in memory."""

from disk_image import mount_snapshot
from fault_cluster import Cluster, exit_with_verdict, run_rollfs

COMMANDS = (["grow"], ["enable-acls"], ["upgrade", "finalize"])


def run_scenario() -> int:
    with Cluster(1, arguments=["-o", "max_protocol=1.3"]) as cluster:
        cluster.control_node(0, "stop")
        with mount_snapshot(cluster) as mountpoint:
            errors = [run_rollfs(*command, mountpoint, check=False).stderr for command in COMMANDS]
    print(f"expected a refusal of each of {COMMANDS}, actual {errors}")
    return int(not all("a snapshot mount cannot change" in error for error in errors))


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
