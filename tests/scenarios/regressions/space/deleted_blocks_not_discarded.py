"""`rollfs trim` returns the blocks of a removed file to the disk, and harms no concurrent write.

The last runs of trim are beside a writer, a live upgrade of their node, and then its kill.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import (
    BINARY,
    MIB,
    Cluster,
    exit_with_verdict,
    get_time,
    read_file,
    run_rollfs,
    write_file,
)

REMOVED_MIB, MIN_DISCARDED_MIB, TIMEOUT = 128, 96, 60


def get_image_mib(cluster: Cluster) -> int:
    return int(subprocess.check_output(["du", "-sm", f"{cluster.directory}/image"]).split()[0])


def trim_removed_file(cluster: Cluster) -> int:
    write_file(cluster.get_path(0, "removed"), os.urandom(MIB) * REMOVED_MIB)
    full_mib = get_image_mib(cluster)
    os.unlink(cluster.get_path(0, "removed"))
    deadline = get_time() + TIMEOUT
    while full_mib - get_image_mib(cluster) < MIN_DISCARDED_MIB and get_time() < deadline:
        time.sleep(0.5)
        run_rollfs("trim", cluster.get_path(1))
    return full_mib - get_image_mib(cluster)


def trim_until_failure(cluster: Cluster) -> None:
    while run_rollfs("trim", cluster.get_path(1), check=False).returncode == 0:
        pass


def write_files(cluster: Cluster, contents: list[bytes]) -> None:
    for _ in range(16):
        contents.append(os.urandom(MIB))
        write_file(cluster.get_path(0, str(len(contents) - 1)), contents[-1])


def run_scenario() -> int:
    contents: list[bytes] = []
    with ThreadPoolExecutor(1) as executor, Cluster(2) as cluster:
        discarded_mib = trim_removed_file(cluster)
        trimming = executor.submit(trim_until_failure, cluster)
        write_files(cluster, contents)
        run_rollfs("upgrade", "node", cluster.get_path(1), "--binary", BINARY)
        write_files(cluster, contents)
        has_failed_early = trimming.done()
        cluster.control_node(1, "kill")
        trimming.result()
        write_files(cluster, contents)
        cluster.control_node(1, "start")
        wrong_count = sum(
            read_file(cluster.get_path(1, str(index))) != data
            for index, data in enumerate(contents)
        )
    actual = (wrong_count, has_failed_early, cluster.fsck_result.returncode)
    print(f"discarded_mib: expected at least {MIN_DISCARDED_MIB}, actual {discarded_mib}")
    print(f"wrong files, failure before the kill, fsck: expected (0, False, 0), actual {actual}")
    return int(discarded_mib < MIN_DISCARDED_MIB or any(actual))


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
