"""A store that follows the load of a hole punch's zeros survives."""

from fault_cluster import exit_with_verdict
from regressions.mapping.punch_discards_later_store import main

if __name__ == "__main__":
    exit_with_verdict(lambda: main(accepts_eio=False))
