"""An execve beside a local writer of the file succeeds or gives ETXTBSY.

Both nodes keep rewriting the file with the same bytes. --control omits the remote writer.
"""

import contextlib
import errno
import multiprocessing
import os
import random
import subprocess
import sys
import time
from collections import Counter

from fault_cluster import MIB, Cluster, exit_with_verdict, get_time, read_file, write_file

DURATION = 10
PROGRAM = read_file("/bin/true").ljust(MIB, b"x")
EXPECTED_RESULTS = {"exit_status=0", "ETXTBSY"}


def repeat_writes(path: str) -> None:
    while True:
        with contextlib.suppress(OSError):
            descriptor = os.open(path, os.O_WRONLY)
            os.write(descriptor, PROGRAM[:4096])
            os.close(descriptor)
        time.sleep(random.uniform(0, 0.03))


def run_program(path: str) -> str:
    try:
        return f"exit_status={subprocess.run([path], check=False).returncode}"
    except OSError as error:
        return errno.errorcode[error.errno]


def main() -> int:
    results: Counter[str] = Counter()
    with Cluster(2, arguments=["--disk-latency", "3ms"]) as cluster:
        paths = [cluster.get_path(node, "program") for node in range(2)]
        write_file(paths[0], PROGRAM)
        os.chmod(paths[0], 0o755)
        jobs = [multiprocessing.Process(target=repeat_writes, args=paths[:1], daemon=True)]
        if "--control" not in sys.argv:
            jobs.append(multiprocessing.Process(target=repeat_writes, args=paths[1:], daemon=True))
        for job in jobs:
            job.start()
        deadline = get_time() + DURATION
        while get_time() < deadline:
            results[run_program(paths[0])] += 1
            time.sleep(random.uniform(0, 0.03))
        for job in jobs:
            job.kill()
            job.join()
    print(f"expected only {EXPECTED_RESULTS}, actual {dict(results)}")
    return int(not results.keys() <= EXPECTED_RESULTS)


if __name__ == "__main__":
    exit_with_verdict(main)
