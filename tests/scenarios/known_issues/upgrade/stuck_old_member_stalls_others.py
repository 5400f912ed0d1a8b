"""Under protocol 1.2, a stuck member of release 1.3.0 stalls a healthy node for at most 30 s.

--control keeps protocol 1.3 and the current release.
"""

import os

from fault_cluster import exit_with_verdict
from regressions.recovery.old_protocol_stuck_node_stalls_others import main

if __name__ == "__main__":
    exit_with_verdict(lambda: main(os.environ["ROLLFS_1_3_0_BINARY"]))
