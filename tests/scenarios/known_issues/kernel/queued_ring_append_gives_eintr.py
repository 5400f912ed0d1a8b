"""Each queued io_uring write with RWF_APPEND succeeds while another node appends too."""

from fault_cluster import exit_with_verdict
from regressions.sizes.queued_ring_append_eintr import main

if __name__ == "__main__":
    exit_with_verdict(lambda: main(accepts_eintr=False))
