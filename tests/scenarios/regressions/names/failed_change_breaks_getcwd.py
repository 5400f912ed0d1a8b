"""getcwd works in a directory after a failed exchange with it, or a killed rmdir of it.

--control removes the exchange's source beforehand, and lets the rmdir end with ENOTEMPTY.
"""

import ctypes
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import Cluster, exit_with_verdict, run_rollfs

IS_CONTROL = "--control" in sys.argv
AT_FDCWD, RENAME_EXCHANGE = -100, 2
ROUND_COUNT = 200


def get_working_directory() -> str | None:
    try:
        return os.path.basename(os.getcwd())
    except OSError as error:
        return error.strerror


def try_exchange(source: str, target: str) -> bool:
    arguments = (AT_FDCWD, source.encode(), AT_FDCWD, target.encode(), RENAME_EXCHANGE)
    return bool(ctypes.CDLL(None).renameat2(*arguments) == 0)


def fail_exchanges(cluster: Cluster, directory: str) -> None:
    with ThreadPoolExecutor(1) as pool:
        for index in range(ROUND_COUNT):
            source = cluster.get_path(1, f"file{index}")
            os.mknod(source)
            removal = pool.submit(os.unlink, cluster.get_path(0, f"file{index}"))
            if IS_CONTROL:
                removal.result()
            time.sleep(index % 10 * 0.0002)
            is_exchanged = try_exchange(source, directory)
            removal.exception()
            if is_exchanged:
                assert try_exchange(source, directory), "cannot undo the exchange"
            elif get_working_directory() != "job":
                return


def kill_rmdir(cluster: Cluster, directory: str) -> None:
    run_rollfs("freeze", cluster.get_path(1), "--timeout", "30s")
    remover = subprocess.Popen(["rmdir", directory], cwd="/", stderr=subprocess.DEVNULL)
    time.sleep(2)
    assert remover.poll() is None, "rmdir did not wait for the thaw"
    if not IS_CONTROL:
        remover.terminate()
        remover.wait(20)
    run_rollfs("thaw", cluster.get_path(1))
    remover.wait(20)


def run_test() -> int:
    results = {}
    with Cluster(2) as cluster:
        directory = cluster.get_path(1, "job")
        os.makedirs(f"{directory}/frames")
        for trigger in (fail_exchanges, kill_rmdir):
            os.chdir(directory)
            trigger(cluster, directory)
            time.sleep(2)
            results[trigger.__name__] = get_working_directory()
    print(f"working directory: expected 'job', actual {results}")
    return int(set(results.values()) != {"job"})


if __name__ == "__main__":
    exit_with_verdict(run_test)
