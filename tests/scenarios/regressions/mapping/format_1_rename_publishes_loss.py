"""On disk format 1, no node can rename a file with lost stores before its node has rejoined."""

from fault_cluster import exit_with_verdict
from regressions.mapping.rename_before_rejoin_publishes_loss import main

if __name__ == "__main__":
    exit_with_verdict(lambda: main(disk_format=1))
