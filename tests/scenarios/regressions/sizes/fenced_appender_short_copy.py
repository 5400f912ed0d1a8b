"""sendfile() on a fenced node does not end early if that node has the file open with O_APPEND.

--control injects no fault.
"""

import os

from fault_cluster import exit_with_verdict
from regressions.sizes.fenced_node_short_copy import main

if __name__ == "__main__":
    exit_with_verdict(lambda: main(os.O_RDWR | os.O_APPEND))
