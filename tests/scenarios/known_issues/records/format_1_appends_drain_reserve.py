"""On a full volume of format 1, appends to blocks that release 1.2.0 has preallocated succeed.

So does a large overwrite afterward. --control converts the volume to format 2.
"""

import sys

from fault_cluster import exit_with_verdict
from regressions.space.old_leaves_drain_reserve_by_appends import run_test

if __name__ == "__main__":
    exit_with_verdict(lambda: run_test(converts_volume="--control" in sys.argv))
