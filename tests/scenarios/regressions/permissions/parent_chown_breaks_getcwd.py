"""getcwd and mounts follow a remote rename while this node calls chown on the parent.

--control calls chmod instead of chown.
"""

import ctypes
import itertools
import multiprocessing
import os
import sys
import time
from collections import Counter

from fault_cluster import Cluster, exit_with_verdict, get_time

DURATION_S = 25


def change_repeatedly(path: str) -> None:
    for index in itertools.count():
        if "--control" in sys.argv:
            os.chmod(path, 0o754 + index % 2)
        else:
            os.chown(path, index % 2, -1)
        time.sleep(0.005)


def main() -> int:
    counts, libc = Counter(), ctypes.CDLL(None)
    with Cluster(2) as cluster:
        remote, local = cluster.get_path(0, "jobs"), cluster.get_path(1, "jobs")
        os.makedirs(f"{local}/a/0/cache")
        os.makedirs(f"{local}/b")
        for name in "aabb":
            multiprocessing.Process(target=change_repeatedly, args=(f"{local}/{name}",)).start()
        os.chdir(f"{local}/a/0")
        assert libc.mount(b"tmpfs", b"cache", b"tmpfs", 0, None) == 0, "mount of tmpfs failed"
        deadline = get_time() + DURATION_S
        for source, target in itertools.cycle((("a/0", "b/0"), ("b/0", "a/1"), ("a/1", "a/0"))):
            start_time = get_time()
            os.rename(f"{remote}/{source}", f"{remote}/{target}")
            counts["renames"] += 1
            counts["slow"] += get_time() - start_time > 0.9
            counts["old_path"] += os.readlink("/proc/self/cwd") != f"{local}/{target}"
            os.path.exists(f"{local}/{source}")
            counts["detached"] += os.stat("cache").st_dev == os.stat(".").st_dev
            if counts["detached"] or get_time() > deadline:
                break
        libc.umount(b"cache")
        for changer in multiprocessing.active_children():
            changer.kill()
            changer.join()
    print(f"expected no old path and no detached mount, actual {dict(counts)}")
    return int(counts["old_path"] + counts["detached"] > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
