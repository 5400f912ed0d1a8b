"""After a remote chown, the new owner's fchmod, fchown and futimens succeed.

--control calls chown on the node of the descriptor.
"""

import errno
import multiprocessing
import os
import sys
import time
from multiprocessing.queues import Queue
from multiprocessing.synchronize import Barrier

from fault_cluster import Cluster, exit_with_verdict, write_file

IS_CONTROL = "--control" in sys.argv
NEW_OWNER = 61002


def set_user(user_id: int) -> None:
    os.setgroups([])
    os.setgid(user_id)
    os.setuid(user_id)


def change_attributes(path: str, barrier: Barrier, results: Queue) -> None:
    set_user(NEW_OWNER)
    descriptor, errors = os.open(path, os.O_RDONLY), {}
    barrier.wait(20)
    barrier.wait(20)
    for function, *arguments in (
        (os.fchmod, 0o640),
        (os.fchown, -1, NEW_OWNER),
        (os.utime, (1, 1)),
    ):
        try:
            function(descriptor, *arguments)
        except OSError as error:
            errors[function.__name__] = errno.errorcode[error.errno]
    results.put(errors)


def run_test() -> int:
    with Cluster(2) as cluster:
        barrier, results = multiprocessing.Barrier(2), multiprocessing.Queue()
        write_file(cluster.get_path(0, "file"), b"data")
        os.chmod(cluster.get_path(0, "file"), 0o644)
        multiprocessing.Process(
            target=change_attributes,
            args=(cluster.get_path(1, "file"), barrier, results),
            daemon=True,
        ).start()
        barrier.wait(20)
        os.chown(cluster.get_path(1 if IS_CONTROL else 0, "file"), NEW_OWNER, -1)
        time.sleep(3)
        barrier.wait(20)
        errors = results.get(timeout=60)
    print(f"failed calls of the new owner: expected none, actual {errors or 'none'}")
    return int(bool(errors))


if __name__ == "__main__":
    exit_with_verdict(run_test)
