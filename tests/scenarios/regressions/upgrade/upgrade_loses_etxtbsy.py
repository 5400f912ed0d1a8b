"""After a live upgrade, no node can execute a program that is still open for writing.

Node 0 creates a program with mode 0755, as cp or a linker does, and keeps it open for writing
during its live upgrade under protocol 1.2. execve on node 1 then succeeds instead of failing with
ETXTBSY, and node 0 can change the text of the running program.
--control omits the live upgrade.
"""

import errno
import os
import shutil
import subprocess
import sys
import time

from fault_cluster import BINARY, Cluster, exit_with_verdict, read_file, run_rollfs


def run_test() -> int:
    with Cluster(2) as cluster:
        descriptor = os.open(cluster.get_path(0, "true"), os.O_WRONLY | os.O_CREAT, 0o755)
        try:
            os.write(descriptor, read_file(shutil.which("true")))
            if "--control" not in sys.argv:
                run_rollfs("upgrade", "node", cluster.get_path(0), "--binary", BINARY)
            time.sleep(2)
            try:
                actual = f"exit status {subprocess.call([cluster.get_path(1, 'true')], timeout=30)}"
            except OSError as error:
                actual = errno.errorcode[error.errno]
        finally:
            os.close(descriptor)
    print(f"execve on node 1: expected ETXTBSY, actual {actual}")
    return int(actual != "ETXTBSY")


if __name__ == "__main__":
    exit_with_verdict(run_test)
