"""On disk format 1, a file that was rewritten after lost stores can be renamed on every node."""

from fault_cluster import exit_with_verdict
from regressions.mapping.rewrite_keeps_local_loss import main

if __name__ == "__main__":
    exit_with_verdict(lambda: main(disk_format=1))
