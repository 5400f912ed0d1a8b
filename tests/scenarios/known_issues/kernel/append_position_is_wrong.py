"""After an append, the position of a file is the end of that record, also beside other nodes."""

import multiprocessing

from fault_cluster import Cluster, exit_with_verdict, read_file
from limits.append_position import append_records


def main() -> int:
    with Cluster(4) as cluster, multiprocessing.Pool(4) as pool:
        tasks = [(cluster.get_path(node, "log"), False) for node in range(4)]
        appends = sum(pool.starmap(append_records, tasks, 1), [])
        content = read_file(cluster.get_path(0, "log"))
    wrong_count = sum(not content[:position].endswith(record) for record, position in appends)
    print(f"wrong positions after {len(appends)} appends: expected=0 actual={wrong_count}")
    return int(wrong_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
