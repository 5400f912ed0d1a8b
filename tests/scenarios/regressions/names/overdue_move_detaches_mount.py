"""A mount survives another node's rename, even if a local call holds the parent for over 25 s.

--control omits the call that holds the parent.
"""

from fault_cluster import exit_with_verdict
from regressions.names.locked_parent_detaches_mount import main

if __name__ == "__main__":
    exit_with_verdict(lambda: main(pause_s=30, checks_first_getcwd=False))
