"""The conversion counts every file toward its owner, also on a volume without a free inode.

Release 1.3.1 stores 1 MiB for each of 40 users, and uses up the inodes. After the conversion,
`quota get` on each node must show 1 MiB for each user, or not claim to be exact. --control leaves
inodes free.
"""

import contextlib
import itertools
import json
import os
import sys
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import MIB, Cluster, exit_with_verdict, run_rollfs, write_file
from releases import FORMAT_1_ARGUMENTS, convert_offline

USER_IDS = range(2000, 2040)
THREAD_COUNT = 8


def create_empty_files(directory: str) -> None:
    with contextlib.suppress(OSError):
        os.mkdir(directory)
        for index in range(100_000):
            os.mknod(f"{directory}/{index}")


def main() -> int:
    arguments = [*FORMAT_1_ARGUMENTS, "--disk-latency", "0s"]
    with Cluster(2, "128M", arguments) as cluster, ThreadPoolExecutor(THREAD_COUNT) as executor:
        mountpoint = cluster.get_path(0)
        for user_id in USER_IDS:
            write_file(f"{mountpoint}/{user_id}", bytes(MIB))
            os.chown(f"{mountpoint}/{user_id}", user_id, 0)
        directories = [f"{mountpoint}/empty-{index}" for index in range(THREAD_COUNT)]
        if "--control" not in sys.argv:
            list(executor.map(create_empty_files, directories))
            create_empty_files(f"{mountpoint}/last")
        convert_offline(cluster)
        wrong_count = 0
        for node, user_id in itertools.product(range(2), USER_IDS):
            result = run_rollfs("quota", "get", cluster.get_path(node), "--user", user_id, "--json")
            output = json.loads(result.stdout)
            size = output.get("quotas", [output])[0]["used_bytes"]
            wrong_count += output["is_exact"] and size != MIB
        print(run_rollfs("quota", "check", cluster.get_path(1), check=False).stderr, end="")
    print(f"wrong answers among {2 * len(USER_IDS)}: expected=0 actual={wrong_count}")
    return int(wrong_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
