"""A file that is mapped through an O_RDWR descriptor during a live return to 1.3.1 is freed later.

--control omits the return.
"""

from fault_cluster import BINARY, exit_with_verdict
from regressions.upgrade.upgrade_leaks_mapped_file import run_test
from releases import PREVIOUS_BINARY

if __name__ == "__main__":
    exit_with_verdict(lambda: run_test(BINARY, [PREVIOUS_BINARY]))
