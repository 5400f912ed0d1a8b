"""The case of fragmented_pool_enospc.py on disk format 2."""

from fault_cluster import exit_with_verdict
from regressions.space.fragmented_pool_enospc import run_test

if __name__ == "__main__":
    exit_with_verdict(lambda: run_test(disk_format=2))
