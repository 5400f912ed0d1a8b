"""Shows that a page gives SIGBUS or EIO if an extending truncation overtakes the worker's statx.

About 1 run in 30 shows it.
"""

from fault_cluster import exit_with_verdict
from regressions.sizes.mixed_size_changes_deadlock import main

if __name__ == "__main__":
    exit_with_verdict(lambda: main(tail_sizes=[0, 0, 0, 500, 5000]))
