"""On disk format 1, a mounted copy that is overwritten returns no data of another file."""

from fault_cluster import exit_with_verdict
from regressions.damage.snapshot_misses_unordered_change import run_scenario

if __name__ == "__main__":
    exit_with_verdict(lambda: run_scenario(disk_format=1))
