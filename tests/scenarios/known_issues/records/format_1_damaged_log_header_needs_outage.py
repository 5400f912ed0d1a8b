"""On disk format 1, the files of a crashed node stay readable with a damaged log header."""

from fault_cluster import exit_with_verdict
from regressions.damage.damaged_log_header_needs_outage import run_scenario

if __name__ == "__main__":
    exit_with_verdict(lambda: run_scenario(disk_format=1))
