"""A mount and getcwd follow another node's rename, also beside a local rmdir that waits for 5 s.

--control omits the calls that hold the parent.
"""

from fault_cluster import exit_with_verdict
from regressions.names.locked_parent_detaches_mount import main

if __name__ == "__main__":
    exit_with_verdict(lambda: main(removes_directory=True))
