"""After a live upgrade, fsync fails for a create, a chmod and a store that a fencing has undone.
--control omits the upgrade.
"""

import contextlib
import os
import subprocess
import sys

from fault_cluster import (
    BINARY,
    ControlledCluster,
    exit_with_verdict,
    read_file,
    run_rollfs,
    write_file,
)
from uncommitted_changes import evict_node, hold_stores

IS_CONTROL = "--control" in sys.argv


def try_fsync(path: str) -> bool:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    except OSError:
        return False
    finally:
        os.close(descriptor)
    return True


def run_scenario() -> int:
    with ControlledCluster(2, arguments=("-o", "writeback")) as cluster:
        root = cluster.get_path(1)
        node_name = cluster.wait_until_healthy()[1]["name"]
        write_file(f"{root}/mapped", b"data")
        with hold_stores(cluster, "mapped"):
            evict_node(cluster, 1)
        os.mkdir(f"{root}/shots")
        for index in range(3000):  # An upgrade prunes the idle inodes only above about 1,000.
            os.mknod(f"{root}/{index}")
        for name in ("shots/earlier", "secret"):
            write_file(f"{root}/{name}", b"data")

        cluster.control_node(1, "disconnect-disk")
        job = subprocess.Popen(["sh", "-c", 'chmod 400 "$0/secret" && : >"$0/shots/done"', root])
        with contextlib.suppress(subprocess.TimeoutExpired):  # The calls may wait for the commit.
            job.wait(2.5)
        run_rollfs("node", "evict", cluster.get_path(0), node_name)
        cluster.control_node(1, "reconnect-disk")
        cluster.wait_until_healthy()
        has_job_succeeded = job.wait(100) == 0

        if not IS_CONTROL:
            run_rollfs("upgrade", "node", root, "--binary", BINARY)
        is_lost = {
            "secret": os.stat(cluster.get_path(0, "secret")).st_mode & 0o777 != 0o400,
            "shots": not os.path.exists(cluster.get_path(0, "shots/done")),
        }
        is_lost = is_lost if has_job_succeeded else {}
        is_lost["mapped"] = read_file(cluster.get_path(0, "mapped")) == b"data"
        actual = [name for name in is_lost if is_lost[name] and try_fsync(f"{root}/{name}")]
    print(f"lost changes: {is_lost}; expected no successful fsync of those, actual {actual}")
    return 1 if actual else 0


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
