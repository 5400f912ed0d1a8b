"""A copy that is taken chunk by chunk during a freeze has every file that was fsynced before it.

The copy runs from the last chunk to the first. Halfway, a job stores to its shared mapping and
another node reads the file. A store that waits for the thaw is acceptable. --control omits it.
"""

import errno
import subprocess
import sys
import time

from disk_image import CHECKPOINT_TIMEOUT, CHUNK_SIZE, access_image, mount_snapshot
from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, run_rollfs, write_file

VOLUME_SIZE, FILE_SIZE = 128 * MIB, 16 * MIB
JOB_SOURCE = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
print(flush=True)
input()
if "--control" not in sys.argv:
    mapping[:] = b"n" * len(mapping)
sys.stdin.read()
"""


def main() -> int:
    with Cluster(2, "128M") as cluster, Cluster(1, "128M") as copy:
        copy.control_node(0, "stop")
        write_file(cluster.get_path(0, "table"), b"o" * FILE_SIZE)
        command = [sys.executable, "-c", JOB_SOURCE, cluster.get_path(0, "table"), *sys.argv[2:]]
        job = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        job.stdout.readline()
        run_rollfs("freeze", cluster.get_path(1), "--timeout", "120s")
        time.sleep(CHECKPOINT_TIMEOUT)
        for offset in reversed(range(0, VOLUME_SIZE, CHUNK_SIZE)):
            if offset == 16 * MIB:  # The remaining chunks have the logs.
                job.stdin.write(b"\n")
                time.sleep(3)
                reader = subprocess.Popen(
                    ["cat", cluster.get_path(1, "table")], stdout=subprocess.DEVNULL
                )
                time.sleep(0.5)
            access_image(copy, offset, data=access_image(cluster, offset, CHUNK_SIZE))
        run_rollfs("thaw", cluster.get_path(1))
        reader.wait(60)
        job.communicate(timeout=60)
        with mount_snapshot(copy) as mountpoint:
            try:
                content = read_file(f"{mountpoint}/table")
                actual = content.count(b"o") + content.count(b"n")
            except OSError as error:
                actual = errno.errorcode[error.errno]
    print(f"old or new bytes in the copy after a successful thaw: expected={FILE_SIZE} {actual=}")
    return int(actual != FILE_SIZE)


if __name__ == "__main__":
    exit_with_verdict(main)
