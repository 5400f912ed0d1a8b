"""With a disk latency of 1.5 s, a crashed daemon rejoins.

The control has 500 ms.
"""

import os
import re
import signal
import subprocess
import sys
import time

from fault_cluster import (
    BINARY,
    Cluster,
    exit_with_verdict,
    get_time,
    read_file,
)

NODE_COUNT, REJOIN_TIMEOUT = 3, 150
LATENCY = "500ms" if "--control" in sys.argv else "1500ms"


def restart_disk(cluster: Cluster) -> subprocess.Popen:
    log = read_file(f"{cluster.directory}/logs/disk.log").decode()
    os.kill(int(read_file(f"{cluster.directory}/run/disk.pid").split()[0]), signal.SIGTERM)
    for _ in range(20):
        time.sleep(0.5)
        server = subprocess.Popen(
            [
                BINARY,
                "disk",
                "serve",
                f"{cluster.directory}/image",
                "--size",
                cluster.size,
                "--listen",
                re.search(r"tcp://(\S+)", log)[1],
                "--latency",
                LATENCY,
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        if server.stdout.readline():
            return server
    raise RuntimeError("the disk server did not restart")


def run_scenario(cluster: Cluster) -> int:
    statuses = cluster.wait_until_healthy()
    victim = next(node for node in range(NODE_COUNT) if not statuses[node]["is_coordinator"])
    server = restart_disk(cluster)
    try:
        time.sleep(5)
        cluster.control_node(victim, "crash")
        start_time, state = get_time(), None
        while state != "serving" and get_time() < start_time + REJOIN_TIMEOUT:
            time.sleep(1)
            state = (cluster.get_status(victim) or {}).get("state")
        duration = get_time() - start_time
        subprocess.run(["ls", cluster.get_path((victim + 1) % NODE_COUNT)], check=True, timeout=60)
        return state, duration
    finally:
        for node in range(NODE_COUNT):
            cluster.control_node(node, "kill", check=False)
        server.terminate()
        server.wait()


def main() -> int:
    try:
        with Cluster(NODE_COUNT) as cluster:
            state, duration = run_scenario(cluster)
    except Exception as error:
        print(f"set-up failed: {error!r}")
        return 2
    print(f"state of the crashed node: expected 'serving', actual {state!r} after {duration:.0f} s")
    return int(state != "serving")


if __name__ == "__main__":
    exit_with_verdict(main)
