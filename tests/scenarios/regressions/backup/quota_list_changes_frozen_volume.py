"""`quota list` changes no log, slot table or allocation group during a freeze."""

from fault_cluster import exit_with_verdict
from regressions.backup.recent_write_changes_frozen_volume import run_scenario

if __name__ == "__main__":
    exit_with_verdict(lambda: run_scenario(has_quota=True))
