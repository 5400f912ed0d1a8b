"""A file that is mapped through an O_RDWR descriptor during a live return to 1.2.1 is freed later.

--control omits the return.
"""

import os

from fault_cluster import BINARY, exit_with_verdict
from regressions.upgrade.upgrade_leaks_mapped_file import run_test

if __name__ == "__main__":
    exit_with_verdict(lambda: run_test(BINARY, [os.environ["ROLLFS_1_2_1_BINARY"]]))
