"""Pauses of the whole disk fail no call, and the nodes continue by themselves afterward.

Six nodes of a converted volume of 2 TiB keep setting the times of files whose inodes are not
adjacent. The disk pauses for 11 s, up to MAX_PAUSE_COUNT times. No node fails, and no write is
late. --control pauses it for 3 s, which is below the timeout at which the nodes repeat their
commands.
"""

import multiprocessing
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.queues import Queue
from multiprocessing.synchronize import Barrier, Event

from fault_cluster import ControlledCluster, exit_with_verdict, run_rollfs
from releases import FORMAT_1_ARGUMENTS, convert_offline

NODE_COUNT, THREAD_COUNT, FILES_PER_THREAD = 6, 16, 500
MAX_PAUSE_COUNT = 8
TIMEOUT = 45


def touch_files(directory: str, barrier: Barrier, stop: Event) -> int:
    os.mkdir(directory)
    paths = [f"{directory}/{index}" for index in range(FILES_PER_THREAD)]
    for path in paths:
        os.mknod(path)
    paths = [path for path in paths if os.stat(path).st_ino % 2 == 0]
    barrier.wait()
    try:
        while not stop.is_set():
            os.utime(paths[0])
            paths.append(paths.pop(0))
    except OSError as error:
        return error.errno or -1
    return 0


def run_job(root: str, barrier: Barrier, stop: Event, results: Queue) -> None:
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        directories = [f"{root}-{index}" for index in range(THREAD_COUNT)]
        results.put(list(pool.map(lambda path: touch_files(path, barrier, stop), directories)))


def main() -> int:
    duration = 3 if "--control" in sys.argv else 11
    with ControlledCluster(NODE_COUNT, "2T", FORMAT_1_ARGUMENTS) as cluster:
        convert_offline(cluster)
        barrier = multiprocessing.Barrier(NODE_COUNT * THREAD_COUNT + 1)
        stop, results = multiprocessing.Event(), multiprocessing.Queue()
        for node in range(NODE_COUNT):
            arguments = (cluster.get_path(node, f"job-{node}"), barrier, stop, results)
            multiprocessing.Process(target=run_job, args=arguments, daemon=True).start()
        barrier.wait(120)
        time.sleep(1)
        for pause_count in range(1, MAX_PAUSE_COUNT + 1):
            cluster.inject_fault("pause-disk", "--duration", f"{duration}s")
            time.sleep(duration + 1.5)
            status = cluster.wait_until_healthy()[0]
            print(f"pause_count={pause_count} redirection_count={status['redirection_count']}")
            if status["is_spare_space_exhausted"]:
                break
        print(f"evictions={status['evictions']} health={status['health']}")
        stop.set()
        errors = [code for _ in range(NODE_COUNT) for code in results.get(timeout=TIMEOUT) if code]
        run_rollfs("node", "end-quarantine", cluster.get_path(0))
    print(f"failed threads: expected=0 actual={len(errors)} errno={set(errors)}")
    return int(bool(errors))


if __name__ == "__main__":
    exit_with_verdict(main)
