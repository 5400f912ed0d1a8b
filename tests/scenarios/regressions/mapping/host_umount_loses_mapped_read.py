"""A read into a shared mapping keeps its data in a container, also after `umount` on the host.

A job in its own mount namespace on node 0 reads from a second volume into a mapping, and calls
msync and fsync. Node 1 polls the mapped file with stat. The host has unmounted node 0, which
docs/containers.md permits. A failed call is acceptable. --control omits the umount.
"""

import json
import os
import subprocess
import sys
import time

from fault_cluster import KIB, Cluster, exit_with_verdict, write_file
from shared_mapping import poll_file

SIZE, READ_COUNT = 64 * KIB, 100
JOB_SOURCE = f"""
import json, mmap, os, sys, threading
from concurrent.futures import ThreadPoolExecutor
from shared_mapping import count_read_results
source_path, copy_path, target_path = sys.argv[1:]
def read_range(mapping, offset):
    with open(source_path, "rb", 0) as source:
        return os.preadv(source.fileno(), [mapping], offset)
for _ in range(128):  # The idle threads of a renderer.
    threading.Thread(target=threading.Event().wait, daemon=True).start()
print(flush=True)
input()
arguments = (read_range, open(copy_path, "rb").read(), {SIZE}, target_path)
print(json.dumps(ThreadPoolExecutor(1).submit(count_read_results, *arguments).result()))
"""


def main() -> int:
    with Cluster(2) as cluster, Cluster(2, arguments=["--disk-latency", "2ms"]) as inputs:
        write_file(inputs.get_path(1, "source"), os.urandom(SIZE * READ_COUNT))
        write_file(cluster.get_path(1, "target"), b"")
        command = ["unshare", "--mount", "--propagation", "private", sys.executable, "-c"]
        command += [JOB_SOURCE, inputs.get_path(0, "source"), inputs.get_path(1, "source")]
        command += [cluster.get_path(0, "target")]
        job = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        if not job.stdout.readline():
            return 2
        if (
            "--control" not in sys.argv
            and subprocess.run(["umount", cluster.get_path(0)]).returncode
        ):
            job.kill()
            return 0  # A refusal is acceptable.
        time.sleep(2)
        with poll_file(cluster.get_path(1, "target")):
            results = json.loads(job.communicate("\n", timeout=100)[0])
    print(f"reads confirmed by fsync: expected=none lost actual={results}")
    return int(results.get("lost", 0) > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
