"""With O_PATH, a handle does not open a file after another node's unlink has returned."""

import os

from fault_cluster import Cluster, exit_with_verdict, write_file
from regressions.names.handle_opens_removed_file import FILE_COUNT, LIBC, get_handle


def main() -> int:
    opened_count = 0
    with Cluster(2, arguments=("-o", "export,hard")) as cluster:
        gateway = os.open(cluster.get_path(0), os.O_DIRECTORY)
        for name in map(str, range(FILE_COUNT)):
            write_file(cluster.get_path(0, name), b"data")
            handle = get_handle(gateway, name)
            os.unlink(cluster.get_path(1, name))
            if (descriptor := LIBC.open_by_handle_at(gateway, handle, os.O_PATH)) >= 0:
                os.close(descriptor)
                opened_count += 1
        os.close(gateway)
    print(f"of {FILE_COUNT} removed files, opened: expected=0 actual={opened_count}")
    return int(opened_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
