"""sendfile on a fenced node whose daemon is stopped does not end before a remote append."""

from fault_cluster import exit_with_verdict
from regressions.sizes.fenced_node_short_copy import main

if __name__ == "__main__":
    exit_with_verdict(lambda: main(faults=["pause"]))
