"""An append that waits behind a fallocate on a node without a lease succeeds after the rejoin."""

from fault_cluster import exit_with_verdict
from regressions.sizes.fenced_append_behind_other_call import main

if __name__ == "__main__":
    exit_with_verdict(lambda: main(accepts_eio=False))
