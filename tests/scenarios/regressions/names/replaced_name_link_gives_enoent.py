"""link of a name that another node keeps replacing gives ENOENT in at most 1% of the calls.

The name always exists. ext4 fails 0.25% of such calls. A job on node 0 calls link while that
node keeps being upgraded live. --control omits the upgrades.
"""

import errno
import multiprocessing
import os
import sys
import time
from collections import Counter

from fault_cluster import BINARY, Cluster, exit_with_verdict, get_time, run_rollfs

JOB_COUNT, DURATION, MAX_FAILURE_SHARE = 1, 30, 0.01


def replace_repeatedly(path: str) -> None:
    while True:
        os.mknod(f"{path}.tmp")
        os.rename(f"{path}.tmp", path)


def repeat_link(root: str) -> Counter:
    counts, deadline = Counter(), get_time() + DURATION
    os.mkdir(directory := f"{root}/{os.getpid()}")
    while get_time() < deadline:
        try:
            os.link(f"{root}/latest", f"{directory}/{counts.total()}")
            counts["success"] += 1
        except OSError as error:
            counts[errno.errorcode[error.errno]] += 1
    return counts


def main() -> int:
    with Cluster(2) as cluster, multiprocessing.Pool(JOB_COUNT) as pool:
        os.mknod(cluster.get_path(0, "latest"))
        writer = multiprocessing.Process(
            target=replace_repeatedly, args=(cluster.get_path(1, "latest"),)
        )
        writer.start()
        results, upgrade_count = (
            pool.map_async(repeat_link, [cluster.get_path(0)] * JOB_COUNT, 1),
            0,
        )
        while not results.ready() and "--control" not in sys.argv:
            result = run_rollfs(
                "upgrade", "node", cluster.get_path(0), "--binary", BINARY, check=False
            )
            upgrade_count += result.returncode == 0
            time.sleep(0.05)
        counts = sum(results.get(DURATION + 60), Counter())
        writer.kill()
        writer.join()
    share = 1 - counts["success"] / counts.total()
    print(f"{upgrade_count=} {dict(counts)}")
    print(f"share of failed calls: expected at most {MAX_FAILURE_SHARE:.2%}, actual {share:.2%}")
    return int(share > MAX_FAILURE_SHARE)


if __name__ == "__main__":
    exit_with_verdict(main)
