"""On a full volume, data gets checksums in space that release 1.3.0 has preallocated."""

import os

from fault_cluster import exit_with_verdict
from regressions.damage.preallocated_write_lacks_checksum import main

if __name__ == "__main__":
    exit_with_verdict(lambda: main(old_binary=os.environ["ROLLFS_1_3_0_BINARY"]))
