"""No other file has reused the old block of a file, if the log entries that freed it are lost."""

from disk_image import (
    crash_all_nodes_at_exit,
    damage_entry_and_copy,
    get_disk_url,
    list_log_entries,
)
from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs, write_file


def run_scenario() -> int:
    with Cluster(1) as cluster:
        path = cluster.get_path(0, "ledger")
        write_file(path, b"old line\n")
        with crash_all_nodes_at_exit(cluster):
            entry_count = len(list_log_entries(cluster))
            write_file(path, b"new line\n", "ab")
            for index in range(5):
                write_file(cluster.get_path(0, f"temporary-{index}"), b"temporary")
        for offset in list_log_entries(cluster)[entry_count:]:
            damage_entry_and_copy(cluster, offset)
        report = run_rollfs("fsck", get_disk_url(cluster), "--repair").stdout
        cluster.control_node(0, "start")
        content = read_file(path)
    print(f"expected the old line or a report that names the file, actual {content}\n{report}")
    return int(not content.startswith(b"old line") and "ledger" not in report)


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
