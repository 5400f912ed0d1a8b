"""Shows that a read on a healthy node stalls for over 30 s if a disk pause of 25 s overlaps the
isolation of a node.

--control omits the disk pause.
"""

import multiprocessing
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, get_time, read_file, write_file


def main(pause_start: int = 6, pause_duration: int = 25) -> int:
    """By default, the pause starts just before the eviction."""
    with Cluster(3) as cluster:
        write_file(cluster.get_path(2, "file"), b"data")
        cluster.control_node(2, "isolate")
        reader, start = (
            multiprocessing.Process(
                target=read_file, args=(cluster.get_path(1, "file"),), daemon=True
            ),
            get_time(),
        )
        reader.start()
        time.sleep(pause_start)
        if "--control" not in sys.argv:
            cluster.inject_fault("pause-disk", "--duration", f"{pause_duration}s")
        reader.join(120)
        duration = get_time() - start
        cluster.inject_fault("heal")
    print(
        "stall of a read on a healthy node: expected<=30 s "
        f"actual={duration:.1f} s (exitcode={reader.exitcode})"
    )
    return int(duration > 30 or reader.exitcode != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
