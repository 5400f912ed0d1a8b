"""The repair of a damaged log names a file whose old blocks have another file's data.

docs/fsck.md limits the loss to "the last second of that node's changes". The repair skips the
damaged entry, an append, and applies the later ones. The file then points at its previous block,
which a temporary file has reused meanwhile. No line of the report names the file. --control leaves
the log intact.
"""

import os
import signal
import sys
import time

from disk_image import damage_entry_and_copy, list_log_entries
from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs, write_file

IS_CONTROL = "--control" in sys.argv
OLD_CONTENT = b"old line\n" * 100


def run_scenario() -> int:
    with Cluster(1) as cluster:
        process_group = os.getpgid(cluster.wait_until_healthy()[0]["pid"])
        path = cluster.get_path(0, "ledger")
        write_file(path, OLD_CONTENT)
        time.sleep(3)  # The node checkpoints its log after 1 s.
        append_index = len(list_log_entries(cluster))
        write_file(path, b"new line\n", "ab")
        temporary_paths = [cluster.get_path(0, f"temporary-{index}") for index in range(5)]
        for temporary_path in temporary_paths:
            write_file(temporary_path, b"temporary" * 400)
        for temporary_path in temporary_paths:
            os.unlink(temporary_path)
        write_file(cluster.get_path(0, "last"), b"")
        os.killpg(process_group, signal.SIGKILL)
        time.sleep(1)
        if not IS_CONTROL:
            damage_entry_and_copy(cluster, list_log_entries(cluster)[append_index])
        url = read_file(f"{cluster.directory}/logs/disk.log").split()[2].decode()
        report = run_rollfs("fsck", url, "--repair").stdout
        cluster.control_node(0, "start")
        content = read_file(path)

    print(report, end="")
    is_reported = "ledger" in report
    print(
        f"expected a file that starts with {OLD_CONTENT[:9]} or a report that names it, "
        f"actual {content[:18]}, is_reported={is_reported}"
    )
    return 0 if content.startswith(OLD_CONTENT) or is_reported else 1


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
