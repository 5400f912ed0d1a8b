"""After another node's rename, /proc/PID/exe has the old path, and still opens the program."""

import os
import shutil
import subprocess

from fault_cluster import Cluster, exit_with_verdict


def run_test() -> int:
    with Cluster(2) as cluster:
        old_path, new_path = (cluster.get_path(0, name) for name in ("sleep", "renamed"))
        shutil.copy("/bin/sleep", old_path)
        with subprocess.Popen([old_path, "60"]) as process:
            os.rename(cluster.get_path(1, "sleep"), cluster.get_path(1, "renamed"))
            paths = [os.readlink(f"/proc/{process.pid}/exe")]
            os.path.exists(old_path)
            os.stat(new_path)
            paths.append(os.readlink(f"/proc/{process.pid}/exe"))
            is_same_file = os.path.samefile(f"/proc/{process.pid}/exe", new_path)
            process.kill()
    print(f"before and after lookups of both names: {paths}")
    return int(not (is_same_file and set(paths) <= {old_path, f"{old_path} (deleted)"}))


if __name__ == "__main__":
    exit_with_verdict(run_test)
