"""During an overdue move of a directory without mounts below it, its old name gives ENOENT.

On node 1, an unlink holds the lock of `shots` for 30 s, as in locked_parent_detaches_mount. Node 0
moves shots/old. Node 1 has a mount at unrelated/old/cache. --control renames that `old`.
"""

import errno
import os
import subprocess
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, write_file
from regressions.names.locked_parent_detaches_mount import WRITER_SOURCE
from uncommitted_changes import get_error


def main() -> int:
    with Cluster(1, arguments=("-o", "hard")) as inputs, Cluster(2) as cluster:
        write_file(inputs.get_path(0, "source"), b"x" * 8192)
        inputs.control_node(0, "stop")  # Empties the cache.
        inputs.control_node(0, "start")
        name = "other" if "--control" in sys.argv else "old"
        mountpoint = cluster.get_path(1, f"unrelated/{name}/cache")
        for path in (cluster.get_path(0, "shots/old"), cluster.get_path(0, "done"), mountpoint):
            os.makedirs(path)
        write_file(cluster.get_path(1, "shots/log"), b"data")
        subprocess.run(["mount", "-t", "tmpfs", "cache", mountpoint], check=True)
        job = subprocess.Popen(["sleep", "100"], cwd=cluster.get_path(1, "shots/old"))
        paths = [inputs.get_path(0, "source"), cluster.get_path(1, "shots/log")]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        callers = [subprocess.Popen([sys.executable, "-c", WRITER_SOURCE, *paths], **pipes)]
        callers[0].stdout.readline()
        inputs.inject_fault("pause-disk", "--duration", "30s")
        callers[0].stdin.write(b"\n")
        time.sleep(0.3)
        callers.append(subprocess.Popen(["unlink", paths[1]]))
        time.sleep(0.6)
        os.rename(cluster.get_path(0, "shots/old"), cluster.get_path(0, "done/new"))
        time.sleep(1)
        actual = errno.errorcode.get(get_error(os.stat, cluster.get_path(1, "shots/old")))
        for caller in callers:
            caller.wait(60)
        job.kill()
        job.wait()
        subprocess.run(["umount", mountpoint], check=True)
    print(f"stat of the old name: expected=ENOENT {actual=}")
    return int(actual != "ENOENT")


if __name__ == "__main__":
    exit_with_verdict(main)
