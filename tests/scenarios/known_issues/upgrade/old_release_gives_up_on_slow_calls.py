"""A live upgrade from release 1.3.0 succeeds on a healthy node whose calls take a few seconds.

--control runs the same job with the default round trip.
"""

import os

from fault_cluster import exit_with_verdict
from regressions.upgrade.upgrade_gives_up_on_slow_calls import main

if __name__ == "__main__":
    exit_with_verdict(lambda: main(os.environ["ROLLFS_1_3_0_BINARY"]))
