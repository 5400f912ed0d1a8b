"""In a container, an administrative command acts on the volume at its path.

Two volumes are mounted on a host. A mount namespace binds the test volume at the path at which the
host has production. `rollfs freeze PATH` in that namespace reports success, but freezes production
and leaves the test volume writable. --control binds the test volume at an unused path.
"""

import os
import subprocess
import sys

from fault_cluster import BINARY, Cluster, exit_with_verdict, get_time, write_file

FREEZE_SECONDS, SETUP_FAILURE = 10, 99


def is_write_blocked(cluster: Cluster) -> bool:
    start_time = get_time()
    write_file(cluster.get_path(0, "file"), b"data")
    return get_time() - start_time > FREEZE_SECONDS / 2


def run_test() -> int:
    with Cluster(1) as production, Cluster(1) as test:
        path = production.get_path(0)
        if "--control" in sys.argv:
            path = f"{production.directory}/unused"
            os.mkdir(path)
        script = (
            f'mount --bind "$1" "$2" || exit {SETUP_FAILURE}; '
            f'"$0" freeze "$2" --timeout {FREEZE_SECONDS}s'
        )
        status = subprocess.run(
            ["unshare", "--mount", "sh", "-c", script, BINARY, test.get_path(0), path], timeout=60
        ).returncode
        if status == SETUP_FAILURE:
            raise RuntimeError("the bind mount failed")
        actual = {"test": is_write_blocked(test), "production": is_write_blocked(production)}
    expected = {"test": status == 0, "production": False}
    print(f"frozen volumes: expected {expected}, actual {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(run_test)
