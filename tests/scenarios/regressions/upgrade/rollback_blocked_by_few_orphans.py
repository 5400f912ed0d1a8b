"""`upgrade rollback` succeeds with 10 open unlinked files, also if their node once had 70,000.
--control opens the 10 files before the others.
"""

import contextlib
import subprocess
import sys
import time
from collections.abc import Iterator

from fault_cluster import Cluster, exit_with_verdict, run_rollfs

IS_CONTROL = "--control" in sys.argv


@contextlib.contextmanager
def hold_orphans(directory: str, file_count: int) -> Iterator[None]:
    code = (
        "import os, sys; "
        f"[os.open({directory!r}, os.O_TMPFILE | os.O_RDWR) for _ in range({file_count})]; "
        "print('ready', flush=True); sys.stdin.read()"
    )
    with subprocess.Popen(
        [sys.executable, "-S", "-c", code], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as job:
        assert job.stdout and job.stdout.readline(), f"cannot open file_count={file_count} files"
        yield


def run_scenario() -> int:
    with Cluster(1, "4G", ["--disk-latency", "0us"]) as cluster, contextlib.ExitStack() as few:
        root = cluster.get_path(0)
        if IS_CONTROL:
            few.enter_context(hold_orphans(root, 10))
        with contextlib.ExitStack() as many:
            for _ in range(70):
                many.enter_context(hold_orphans(root, 1000))
            if not IS_CONTROL:
                few.enter_context(hold_orphans(root, 10))
        while cluster.wait_until_healthy()[0]["orphan_count"] > 10:
            time.sleep(0.5)
        time.sleep(10)
        result = run_rollfs("upgrade", "rollback", root, check=False)
    print(f"expected status 0, actual {result.returncode} {result.stderr.strip()}")
    return 1 if result.returncode else 0


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
