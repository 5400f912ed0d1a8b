"""syncfs returns success before changes are durable, so a node crash right after it loses them.

Node 1 has the default options and changes a mode and names. Node 2 has `-o writeback` and
overwrites a file. Each is killed when its syncfs has returned. --control calls fsync on the file
and its directory instead.
"""

import contextlib
import ctypes
import os
import signal
import sys

from fault_cluster import (
    Cluster,
    exit_with_verdict,
    read_file,
    run_rollfs,
    write_file,
)

IS_CONTROL = "--control" in sys.argv
libc = ctypes.CDLL(None)


def change_and_kill(cluster: Cluster, node: int) -> list[str]:
    """Returns the changes that are missing on node 0 although the sync succeeded."""
    process_group, directory = (
        os.getpgid(cluster.wait_until_healthy()[node]["pid"]),
        cluster.get_path(node, str(node)),
    )
    os.mkdir(directory)
    for name in ("file", "removed"):
        write_file(f"{directory}/{name}", b"old")
    descriptors = [os.open(f"{directory}/file", os.O_WRONLY), os.open(directory, os.O_RDONLY)]
    os.write(descriptors[0], b"mid")
    os.fchmod(descriptors[0], 0o400)
    os.unlink(f"{directory}/removed")
    os.mkdir(f"{directory}/created")
    expected_content = b"new" if node == 2 else b"mid"
    if node == 2:
        os.pwrite(descriptors[0], expected_content, 0)
    is_synced = all(
        (libc.fsync if IS_CONTROL else libc.syncfs)(descriptor) == 0 for descriptor in descriptors
    )
    os.killpg(process_group, signal.SIGKILL)
    for descriptor in descriptors:
        with contextlib.suppress(OSError):
            os.close(descriptor)
    directory = cluster.get_path(0, str(node))
    results = {
        "write": read_file(f"{directory}/file") == expected_content,
        "chmod": os.stat(f"{directory}/file").st_mode & 0o777 == 0o400,
        "unlink": not os.path.exists(f"{directory}/removed"),
        "mkdir": os.path.exists(f"{directory}/created"),
    }
    cluster.control_node(node, "start")
    return [name for name, is_present in results.items() if is_synced and not is_present]


def run_test() -> int:
    with Cluster(3, arguments=["--disk-latency", "5ms"]) as cluster:
        run_rollfs("tune", cluster.get_path(2), "-o", "writeback")
        losses = {"default": change_and_kill(cluster, 1), "writeback": change_and_kill(cluster, 2)}
    print(f"changes lost after a successful sync: expected none, actual {losses}")
    return int(any(losses.values()))


if __name__ == "__main__":
    exit_with_verdict(run_test)
