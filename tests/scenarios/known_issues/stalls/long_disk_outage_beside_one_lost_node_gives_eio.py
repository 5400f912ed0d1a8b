"""An outage of the whole disk fails no call, also if one node stops during it.

The disk pauses for 75 s, and node 2 of 3 is paused meanwhile. Node 0 creates a directory.
--control pauses no node.
"""

import sys

from disk_outage import create_directory_during_outage
from fault_cluster import exit_with_verdict


def main() -> int:
    paused_nodes = [] if "--control" in sys.argv else [2]
    return int(not create_directory_during_outage(3, paused_nodes, outage_duration=75))


if __name__ == "__main__":
    exit_with_verdict(main)
