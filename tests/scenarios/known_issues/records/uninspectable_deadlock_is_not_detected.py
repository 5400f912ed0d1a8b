"""Of two uninspectable processes that wait for each other's POSIX lock, one gets EDEADLK.

Each uses only one descriptor. --control runs the daemon in their PID namespace.
"""

from fault_cluster import exit_with_verdict
from regressions.locks.uninspectable_deadlock_across_files import check_deadlock

if __name__ == "__main__":
    exit_with_verdict(lambda: check_deadlock(["table", "table"], timeout=5))
