"""linkat of an open file succeeds once another node's chmod has made it a permitted source."""

import os

from fault_cluster import Cluster, exit_with_verdict

USER_ID = 1001


def main() -> int:
    refused_modes = []
    with Cluster(2) as cluster:
        os.chmod(cluster.get_path(0), 0o777)
        directory = os.open(cluster.get_path(1), os.O_RDONLY)
        for mode in ("600", "4666", "2676"):
            path = cluster.get_path(0, mode)
            os.mknod(path)
            os.chmod(path, int(mode, 8))
            with open(cluster.get_path(1, mode)) as file:
                os.chmod(path, 0o666)
                os.seteuid(USER_ID)
                try:
                    os.link(f"/proc/self/fd/{file.fileno()}", f"{mode}.link", dst_dir_fd=directory)
                except PermissionError:
                    refused_modes.append(mode)
                finally:
                    os.seteuid(0)
        os.close(directory)
    print(f"former modes with EPERM: expected [], actual {refused_modes}")
    return int(bool(refused_modes))


if __name__ == "__main__":
    exit_with_verdict(main)
