"""On a converted volume of 1 GiB with all 8 slots in use, killed nodes can be mounted again.

Seven of the nodes are killed and restarted, up to MAX_ROUND_COUNT times. Such a volume has 1 MiB of
spare space, of which each failure takes a part for an hour. --control unmounts them instead.
"""

import sys
from concurrent.futures import ThreadPoolExecutor, wait

from fault_cluster import Cluster, exit_with_verdict, run_rollfs
from releases import FORMAT_1_ARGUMENTS, convert_offline

NODE_COUNT, MAX_ROUND_COUNT, MAX_MOUNT_DURATION = 8, 5, 30


def restart_nodes(cluster: Cluster, action: str) -> bool:
    """Returns False if a mount has waited for spare space."""
    nodes = range(1, NODE_COUNT)
    for node in nodes:
        cluster.control_node(node, action)
    with ThreadPoolExecutor(NODE_COUNT) as pool:
        starts = [pool.submit(cluster.control_node, node, "start", check=False) for node in nodes]
        if not wait(starts, MAX_MOUNT_DURATION).not_done:
            return True
        status = cluster.get_status(0)
        assert status and status["redirection_count"] > 0, f"a mount is slow: {status}"
        run_rollfs("node", "end-quarantine", cluster.get_path(0))
    return False


def main() -> int:
    action = "stop" if "--control" in sys.argv else "kill"
    with Cluster(NODE_COUNT, arguments=FORMAT_1_ARGUMENTS) as cluster:
        convert_offline(cluster)
        round_count = 0
        while round_count < MAX_ROUND_COUNT and restart_nodes(cluster, action):
            cluster.wait_until_healthy()
            round_count += 1
    print(f"rounds without a wait: expected={MAX_ROUND_COUNT} actual={round_count}")
    return int(round_count < MAX_ROUND_COUNT)


if __name__ == "__main__":
    exit_with_verdict(main)
