"""linkat of an open file succeeds everywhere once a change of its data has cleared set-user-ID."""

import os
from collections.abc import Callable

from fault_cluster import Cluster, exit_with_verdict, write_file

USER_ID = 1001
CHANGES: dict[str, Callable[[int], object]] = {
    "write": lambda descriptor: os.write(descriptor, b"x"),
    "extension": lambda descriptor: os.pwrite(descriptor, b"x", 100),
    "fallocate": lambda descriptor: os.posix_fallocate(descriptor, 0, 8192),
    "copy": lambda descriptor: os.copy_file_range(descriptor, descriptor, 1, 0, 100),
    "truncation": lambda descriptor: os.ftruncate(descriptor, 1),
}


def main() -> int:
    refused_cases = []
    with Cluster(2) as cluster:
        os.chmod(cluster.get_path(0), 0o777)
        roots = [os.open(cluster.get_path(node), os.O_RDONLY) for node in (0, 1)]
        for name, change_data in CHANGES.items():
            write_file(cluster.get_path(0, name), b"program")
            os.chmod(cluster.get_path(0, name), 0o4666)
            files = [
                os.open(cluster.get_path(node, name), flags)
                for node, flags in enumerate((os.O_RDWR, os.O_PATH))
            ]
            os.seteuid(USER_ID)
            change_data(files[0])
            for node, file in enumerate(files):
                try:
                    os.link(f"/proc/self/fd/{file}", f"{name}.{node}", dst_dir_fd=roots[node])
                except PermissionError:
                    refused_cases.append((name, node))
                os.close(file)
            os.seteuid(0)
        for root in roots:
            os.close(root)
    print(f"changes and nodes with EPERM: expected [], actual {refused_cases}")
    return int(bool(refused_cases))


if __name__ == "__main__":
    exit_with_verdict(main)
