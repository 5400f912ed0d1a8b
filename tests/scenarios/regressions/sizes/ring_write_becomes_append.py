"""An io_uring write without flags goes to its offset after a finished RWF_APPEND of the same ring.

One node appends a header. Two nodes then write alternate records with IORING_OP_WRITEV, and clear
the iovec after the submission, as IORING_FEAT_SUBMIT_STABLE permits. --control keeps the iovec.
"""

import os

from fault_cluster import exit_with_verdict
from regressions.sizes.refused_ring_write_truncates import main

if __name__ == "__main__":
    exit_with_verdict(lambda: main(os.RWF_APPEND))
