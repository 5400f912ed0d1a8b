"""A file is freed that stays mapped through upgrades from 1.2.0 and a return to 1.2.1.

Release 1.2.0 hands over a lookup count that is too high, and 1.2.1 passes it on.
--control omits the upgrades.
"""

import os

from fault_cluster import BINARY, exit_with_verdict
from regressions.upgrade.upgrade_leaks_mapped_file import run_test

if __name__ == "__main__":
    first_binary, old_binary = os.environ["ROLLFS_1_2_0_BINARY"], os.environ["ROLLFS_1_2_1_BINARY"]
    exit_with_verdict(
        lambda: (
            run_test(first_binary, [old_binary, BINARY])
            or run_test(first_binary, [old_binary, BINARY, old_binary])
        )
    )
