"""Each kind of read updates an old access time, only once, and only on a `relatime` mount."""

import mmap
import os
import time
from collections.abc import Callable

from fault_cluster import Cluster, exit_with_verdict, get_time, read_file, write_file

OLD_TIMES = (1000, 1000)
UPDATE_TIMEOUT = 30


def load_mapping(path: str) -> None:
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        assert mapping[:] == b"data"


def read_without_update(path: str) -> None:
    with open(os.open(path, os.O_RDONLY | os.O_NOATIME), "rb") as file:
        file.read()


def check_access(cluster: Cluster, name: str, access: Callable[[str], object]) -> bool:
    default_path, relatime_path = (cluster.get_path(node, name) for node in (0, 1))
    os.utime(default_path, OLD_TIMES, follow_symlinks=False)
    access(default_path)
    if name == "file":
        read_without_update(relatime_path)
    before = os.lstat(default_path)
    access(relatime_path)
    deadline = get_time() + (UPDATE_TIMEOUT if access is load_mapping else 0)
    while (first := os.lstat(default_path)).st_atime == before.st_atime and get_time() < deadline:
        time.sleep(0.01)
    access(relatime_path)
    second = os.lstat(relatime_path)
    print(f"{access.__name__}: access times {before.st_atime}, {first.st_atime}, {second.st_atime}")
    return (
        before.st_atime == OLD_TIMES[0]
        and first.st_atime_ns == second.st_atime_ns > before.st_ctime_ns == second.st_ctime_ns
    )


def run_scenario() -> int:
    with Cluster(2) as cluster:
        cluster.control_node(1, "stop")
        cluster.control_node(1, "start", "-o", "relatime")
        write_file(cluster.get_path(0, "file"), b"data")
        os.mkdir(cluster.get_path(0, "directory"))
        os.symlink("file", cluster.get_path(0, "link"))
        results = [
            check_access(cluster, "file", read_file),
            check_access(cluster, "file", load_mapping),
            check_access(cluster, "directory", os.listdir),
            check_access(cluster, "link", os.readlink),
        ]
    return int(not all(results))


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
