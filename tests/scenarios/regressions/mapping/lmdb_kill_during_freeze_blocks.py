"""An LMDB writer gets the mutex after the thaw, if its holder was terminated during a freeze.

--control terminates the holder after the thaw.
"""

import os
import select
import subprocess
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, run_rollfs
from regressions.mapping.lmdb_dead_writer_blocks import COMMIT_CALL, PAUSE_CALL
from regressions.mapping.lmdb_hides_last_commit import SOURCE, start_client

FREEZE_DURATION, TIMEOUT = 6, 35


def main() -> int:
    with Cluster(2) as cluster:
        command = ["cc", "-xc", "-", "-llmdb", "-o", f"{cluster.directory}/client"]
        source = SOURCE.replace(COMMIT_CALL, PAUSE_CALL + COMMIT_CALL)
        subprocess.run(command, input=source, text=True, check=True)
        os.mkdir(cluster.get_path(0, "database"))
        writer = start_client(cluster, 0, "put 0 1")
        assert writer.stdout.readline() == b"0\n"
        holder = start_client(cluster, 1, "put 1000 1001")
        assert holder.stdout.readline() == b"paused\n"
        time.sleep(1)
        run_rollfs("freeze", cluster.get_path(0))
        if "--control" not in sys.argv:
            holder.terminate()
        time.sleep(FREEZE_DURATION)
        print(f"status of the holder before the thaw: {holder.poll()}")
        run_rollfs("thaw", cluster.get_path(0))
        holder.terminate()
        holder.wait(TIMEOUT)
        writer.stdin.write(b"put 1 2\n")
        is_blocked = not select.select([writer.stdout], [], [], TIMEOUT)[0]
        writer.kill()
        writer.wait()
    print(f"expected False, actual {is_blocked=}")
    return int(is_blocked)


if __name__ == "__main__":
    exit_with_verdict(main)
