"""A volume of the previous release converts to disk format 2 under the farm workload.

The release (ROLLFS_1_2_1_BINARY) creates the volume and a tree. The nodes are upgraded live, and
the coordinator is killed during the conversion. The tree must compare equal afterward, and fsck
must find the volume clean. --long uses 8 nodes and 40,000 files.
"""

import json
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import BINARY, Cluster, exit_with_verdict, read_file, run_rollfs
from file_tree import describe_file, fill_directory

NODE_COUNT, DIRECTORY_COUNT = (8, 400) if "--long" in sys.argv else (3, 12)


def list_directories(cluster: Cluster, node_offset: int) -> list[str]:
    return [
        cluster.get_path((index + node_offset) % NODE_COUNT, f"show/{index}")
        for index in range(DIRECTORY_COUNT)
    ]


def start_rollfs(*arguments: str) -> subprocess.Popen[str]:
    return subprocess.Popen([BINARY, *arguments], stdout=subprocess.PIPE, text=True)


def convert_with_failure(cluster: Cluster, coordinator: int, observer: int) -> bool:
    """Returns false if the conversion has ended before the failure."""
    daemon_id = cluster.get_status(coordinator)["pid"]
    command = start_rollfs("upgrade", "finalize", cluster.get_path(observer), "--format", "2")
    log_path = f"{cluster.directory}/logs/node-{coordinator}.log"
    try:
        while b"converting the records" not in read_file(log_path) and command.poll() is None:
            time.sleep(0.01)
        while "--long" in sys.argv and cluster.get_status(observer)["conversion_percent"] < 30:
            time.sleep(0.1)
        os.kill(daemon_id, signal.SIGSTOP)  # The next command takes a while to start.
        cluster.control_node(coordinator, "kill")
        print(command.communicate(timeout=200)[0], end="")
    finally:
        command.kill()
    assert command.wait() == 0
    return b"format 2 is complete" not in read_file(log_path)


def run_test() -> int:
    arguments = ["--binary", os.path.abspath(os.environ["ROLLFS_1_2_1_BINARY"])]
    # The 4,096 group headers of this size keep even the short conversion busy.
    with Cluster(NODE_COUNT, "200T", arguments) as cluster, ThreadPoolExecutor(16) as executor:
        for name in ("show", "farm"):
            os.mkdir(cluster.get_path(0, name))
        list(executor.map(fill_directory, list_directories(cluster, 0), range(DIRECTORY_COUNT)))
        expected = list(executor.map(describe_file, list_directories(cluster, 1)))
        for node in range(NODE_COUNT):
            run_rollfs("upgrade", "node", cluster.get_path(node), "--binary", BINARY)
        statuses = cluster.wait_until_healthy()
        assert "data_checksums" in [item["name"] for item in statuses[0]["missing_protections"]]
        coordinator = [status["is_coordinator"] for status in statuses].index(True)
        survivors = [node for node in range(NODE_COUNT) if node != coordinator]

        mounts = ",".join(cluster.get_path(node, "farm") for node in survivors)
        options = ["--scale", "0.002", "--rate", str(50 * NODE_COUNT), "--json"]
        farm = start_rollfs("bench", "farm", "--mounts", mounts, *options)
        try:
            time.sleep(15 if "--long" in sys.argv else 0)
            was_interrupted = convert_with_failure(cluster, coordinator, survivors[0])
            farm.send_signal(signal.SIGUSR1)
            farm.communicate(timeout=200)
        finally:
            farm.kill()
        cluster.control_node(coordinator, "start", "--binary", BINARY)
        formats = {status["disk_format"] for status in cluster.wait_until_healthy()}
        is_equal = list(executor.map(describe_file, list_directories(cluster, 2))) == expected
    problem_count = json.loads(cluster.fsck_result.stdout)["problem_count"]
    actual = (farm.wait(), formats, is_equal, problem_count)
    print(f"farm status, formats, equal tree, problems: expected (0, {{2}}, True, 0), got {actual}")
    if actual != (0, {2}, True, 0):
        return 1
    return 0 if was_interrupted else 2


if __name__ == "__main__":
    exit_with_verdict(run_test)
