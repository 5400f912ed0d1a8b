"""Shows that a file is not freed if it stays mapped through an upgrade from 1.2.1 and the return.

--control omits both.
"""

import os

from fault_cluster import BINARY, exit_with_verdict
from regressions.upgrade.upgrade_leaks_mapped_file import run_test

if __name__ == "__main__":
    old_binary = os.environ["ROLLFS_1_2_1_BINARY"]
    exit_with_verdict(lambda: run_test(old_binary, [BINARY, old_binary]))
