"""Before Linux 6.9, a crash of the daemon cannot make a write loop repeat a part of its append.

ROLLFS_TEST_WITHOUT_RESEND makes the restart fail the calls in flight, as on such a kernel. The part
that was in flight may be in the file, so the write after a short count must fail. --control leaves
that variable unset.
"""

import os
import sys

from fault_cluster import exit_with_verdict
from regressions.sizes.append_across_daemon_crash import append_across_crash


def main() -> int:
    if "--control" not in sys.argv:
        os.environ["ROLLFS_TEST_WITHOUT_RESEND"] = "1"
    actual, size = append_across_crash(has_timeout=False)
    print(f"results of the writes: expected=EIO after a short count {actual=} {size=}")
    return int(actual[0] == "short" and actual[1] != "EIO")


if __name__ == "__main__":
    exit_with_verdict(main)
