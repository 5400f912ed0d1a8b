"""On a hard mount without root, a call succeeds although the crashed daemon is slow to exit.

A daemon in a user namespace may not read the kernel's stack of the thread that keeps the listen
port for 20 s. --control releases the thread after 1 s.
"""

import os
import sys

from regressions.upgrade import blocked_thread_fails_hard_mount as scenario

if __name__ == "__main__":
    command = ["unshare", "--user", "--map-root-user", "--mount", sys.executable]
    os.execvp(command[0], [*command, scenario.__file__, *sys.argv[1:]])
