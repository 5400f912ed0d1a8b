"""sendfile from an O_RDWR descriptor omits no remote append while the daemon is stopped."""

import os

from fault_cluster import exit_with_verdict
from regressions.sizes.stopped_daemon_short_copy import main

if __name__ == "__main__":
    exit_with_verdict(lambda: main(os.O_RDWR))
