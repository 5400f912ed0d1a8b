"""A rollback completes while nodes take turns to extend, truncate and map files.

--control omits the mappings.
"""

import mmap
import multiprocessing
import os
import random
import sys
import time
from multiprocessing.synchronize import Event
from pathlib import Path

from fault_cluster import MIB, Cluster, exit_with_verdict, get_time, run_rollfs

NODE_COUNT, JOB_COUNT, DURATION = 3, 8, 25


def change_sizes(cluster: Cluster, job: int, stop_event: Event) -> None:
    generator, longest_duration = random.Random(job), 0.0
    while not stop_event.is_set():
        nodes = generator.sample(range(NODE_COUNT), 2)
        paths = [cluster.get_path(node, f"file{job}") for node in nodes]
        descriptors = [os.open(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC) for path in paths]
        for _ in range(50):
            start_time = get_time()
            descriptor, choice = generator.choice(descriptors), generator.random()
            if choice > 0.7 and "--control" not in sys.argv and os.fstat(descriptor).st_size:
                with mmap.mmap(descriptor, 1) as mapping:
                    mapping[0] = 1
                    time.sleep(0.03)
            elif choice < 0.3:
                os.ftruncate(descriptor, generator.randrange(MIB))
            else:
                os.pwrite(descriptor, b"data", generator.randrange(MIB))
            os.pread(generator.choice(descriptors), 4096, 0)
            longest_duration = max(longest_duration, get_time() - start_time)
        for descriptor in descriptors:
            os.close(descriptor)
    print(f"job {job}: the longest step took {longest_duration:.1f} s")


def main() -> int:
    with Cluster(NODE_COUNT) as cluster:
        stop_event, abandoned_count = multiprocessing.Event(), 0
        jobs = [
            multiprocessing.Process(target=change_sizes, args=(cluster, job, stop_event))
            for job in range(JOB_COUNT)
        ]
        for job in jobs:
            job.start()
        deadline = get_time() + DURATION
        while not abandoned_count and get_time() < deadline:
            for command in ("finalize", "rollback"):
                time.sleep(0.3)
                result = run_rollfs("upgrade", command, cluster.get_path(0), check=False)
                print(result.stderr, end="")
            logs = "".join(log.read_text() for log in Path(cluster.directory, "logs").iterdir())
            abandoned_count = logs.count("did not prepare for protocol")
        stop_event.set()
        for job in jobs:
            job.join()
    print(f"version changes abandoned after 15 s: expected 0, actual {abandoned_count}")
    return 2 if any(job.exitcode for job in jobs) else int(abandoned_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
