"""Damage to both copies of the last log entry undoes no fsynced write without an error."""

from disk_image import crash_all_nodes_at_exit, damage_entry_and_copy, list_log_entries
from fault_cluster import Cluster, exit_with_verdict, read_file, write_file


def run_scenario() -> int:
    with Cluster(1) as cluster:
        path = cluster.get_path(0, "ledger")
        write_file(path, b"old")
        with crash_all_nodes_at_exit(cluster):
            entry_count = len(list_log_entries(cluster))
            write_file(path, b"new", "r+b")
        for offset in list_log_entries(cluster)[entry_count:]:
            damage_entry_and_copy(cluster, offset)
        is_refused = cluster.control_node(0, "start", check=False).returncode
        content = None if is_refused else read_file(path)
    print(f"expected b'new' or a refused mount, actual {content}")
    return int(content not in (b"new", None))


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
