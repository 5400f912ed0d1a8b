"""After a chown has returned, the former owner adds no link to a file of mode 0600.

The link waits for its directory, which node 2 has changed last. Meanwhile root on node 1 takes the
file. If the link succeeds, the change time that it sets must precede the return of the chown.
"""

import contextlib
import os
import subprocess
import time
from pathlib import Path

from fault_cluster import Cluster, exit_with_verdict, write_file

USER_ID, ROUND_COUNT = 1000, 20


def main() -> int:
    if Path("/proc/sys/fs/protected_hardlinks").read_text().strip() != "1":
        print("fs.protected_hardlinks=0 permits every link")
        return 0
    late_count = 0
    with Cluster(3, arguments=["--network-rtt", "20ms"]) as cluster:
        os.chmod(cluster.get_path(0), 0o777)
        for index in range(ROUND_COUNT):
            path = cluster.get_path(1, f"file{index}")
            write_file(path, b"data")
            os.chmod(path, 0o600)
            os.chown(path, USER_ID, 0)
            os.mkdir(cluster.get_path(2, f"directory{index}"))
            os.chmod(cluster.get_path(2, f"directory{index}"), 0o777)
            command = ["link", f"file{index}", f"directory{index}/link"]
            options = {"cwd": cluster.get_path(0), "user": USER_ID, "stderr": subprocess.DEVNULL}
            with contextlib.suppress(OSError):
                os.stat(cluster.get_path(0, f"directory{index}/link"))
            os.stat(cluster.get_path(0, f"file{index}"))
            with subprocess.Popen(command, **options):
                time.sleep(index * 0.002)
                os.chown(path, 0, 0)
                return_time = time.time_ns()
            late_count += os.stat(path).st_ctime_ns > return_time
    print(f"late links in {ROUND_COUNT} rounds: expected=0 actual={late_count}")
    return int(late_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
