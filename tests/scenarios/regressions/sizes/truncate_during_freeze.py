"""A truncation waits during a freeze, also if the file has been mapped.

Node 0 loads one byte of a mapping, removes the mapping and keeps the descriptor. After `rollfs
freeze`, another process opens the file with O_TRUNC to rewrite it. The truncation commits while the
write waits, so the frozen volume has an empty file, and `thaw` succeeds. The control omits the
mapping.
"""

import mmap
import subprocess
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs, write_file

FILE_SIZE = 8192


def get_frozen_size(is_control: bool) -> int:
    with Cluster(2) as cluster:
        path = cluster.get_path(0, "index")
        write_file(path, b"x" * FILE_SIZE)
        with open(path, "r+b") as file:
            if not is_control:
                with mmap.mmap(file.fileno(), FILE_SIZE) as mapping:
                    mapping.read(1)
            run_rollfs("freeze", cluster.get_path(1))
            writer = subprocess.Popen(["sh", "-c", 'echo new > "$0"', path])
            time.sleep(3)
            frozen_size = len(read_file(cluster.get_path(1, "index")))
            run_rollfs("thaw", cluster.get_path(1))
            writer.wait(30)
        return frozen_size


def main() -> int:
    frozen_size = get_frozen_size("--control" in sys.argv)
    print(f"size on node 1 during the freeze: expected={FILE_SIZE} actual={frozen_size}")
    return int(frozen_size != FILE_SIZE)


if __name__ == "__main__":
    exit_with_verdict(main)
