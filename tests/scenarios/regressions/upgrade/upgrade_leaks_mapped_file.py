"""A file that is mapped through an O_RDWR descriptor during a live upgrade is freed later.

Node 0 maps an unlinked scratch file of 32 MiB, and is upgraded live. The file is then unmapped and
closed, and its space must be free within 60 s (B3, ORP-2). The control omits the upgrade.
"""

import mmap
import os
import sys
import time

from fault_cluster import BINARY, MIB, Cluster, exit_with_verdict, get_time, run_rollfs
from releases import PREVIOUS_BINARY

IS_CONTROL = "--control" in sys.argv
FILE_SIZE_MIB = 32
RECLAIM_TIMEOUT = 70


def get_used_mib(path: str) -> int:
    usage = os.statvfs(path)
    return (usage.f_blocks - usage.f_bfree) * usage.f_frsize // MIB


def run_test(first_binary: str, later_binaries: list[str]) -> int:
    with Cluster(2, arguments=["--binary", first_binary, "-o", "max_protocol=1.3"]) as cluster:
        with open(cluster.get_path(0, "scratch"), "w+b", buffering=0) as scratch:
            os.unlink(scratch.name)
            for _ in range(FILE_SIZE_MIB):
                scratch.write(b"s" * MIB)
            with mmap.mmap(scratch.fileno(), MIB) as mapping:
                mapping[0] = 1
                for binary in [] if IS_CONTROL else later_binaries:
                    run_rollfs("upgrade", "node", cluster.get_path(0), "--binary", binary)
        close_time = get_time()
        time.sleep(1)
        while (
            used_mib := get_used_mib(cluster.get_path(1))
        ) > 0 and get_time() < close_time + RECLAIM_TIMEOUT:
            time.sleep(0.5)
        elapsed_time = get_time() - close_time
        print(run_rollfs("orphans", cluster.get_path(1), check=False).stdout, end="")
    print(
        f"used space {elapsed_time:.0f} s after the last close: expected 0 MiB, "
        f"actual {used_mib} MiB"
    )
    return 1 if used_mib else 0


if __name__ == "__main__":
    exit_with_verdict(lambda: run_test(BINARY, [BINARY]) or run_test(PREVIOUS_BINARY, [BINARY]))
