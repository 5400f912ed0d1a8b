"""On disk format 1, a late write does not overwrite newer metadata."""

from fault_cluster import exit_with_verdict
from regressions.damage.late_write_corrupts_volume import main

if __name__ == "__main__":
    exit_with_verdict(lambda: main(disk_format=1))
