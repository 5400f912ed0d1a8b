"""On disk format 1, a mounted copy that is overwritten returns no data of another file."""

from fault_cluster import exit_with_verdict
from regressions.damage.snapshot_misses_unordered_change import run_scenario
from releases import FORMAT_1_ARGUMENTS

if __name__ == "__main__":
    exit_with_verdict(lambda: run_scenario(FORMAT_1_ARGUMENTS))
