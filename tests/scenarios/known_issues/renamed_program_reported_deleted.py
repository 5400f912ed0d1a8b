"""After another node's rename, /proc/PID/exe of a running program names a path that is absent.

--control renames on the node that runs the program.
"""

import os
import shutil
import subprocess
import sys

from fault_cluster import Cluster, exit_with_verdict

IS_CONTROL = "--control" in sys.argv


def run_test() -> int:
    with Cluster(2) as cluster:
        old_path, new_path = (cluster.get_path(0, name) for name in ("sleep", "renamed"))
        shutil.copy("/bin/sleep", old_path)
        with subprocess.Popen([old_path, "60"]) as process:
            node = 0 if IS_CONTROL else 1
            os.rename(cluster.get_path(node, "sleep"), cluster.get_path(node, "renamed"))
            paths = [os.readlink(f"/proc/{process.pid}/exe")]
            os.path.exists(old_path)
            os.stat(new_path)
            paths.append(os.readlink(f"/proc/{process.pid}/exe"))
            process.kill()
    print(f"before and after lookups of both names: {paths}")
    return int(paths != [new_path] * 2)


if __name__ == "__main__":
    exit_with_verdict(run_test)
