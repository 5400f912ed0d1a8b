"""Under protocol 1.3, an RWF_APPEND write follows the fsynced append of another node.

Two nodes append in turn, without concurrency or faults. --control stays at protocol 1.4.
"""

import os
import sys

from fault_cluster import (
    Cluster,
    exit_with_verdict,
    read_file,
    run_rollfs,
    write_file,
)


def main() -> int:
    with Cluster(2) as cluster:
        if "--control" not in sys.argv:
            run_rollfs("upgrade", "rollback", cluster.get_path(0))
        write_file(cluster.get_path(0, "log"), b"")
        descriptors, acknowledged = (
            [os.open(cluster.get_path(node, "log"), os.O_WRONLY) for node in range(2)],
            [],
        )
        for index in range(100):
            record = b"record %04d\n" % index
            os.pwritev(descriptors[index % 2], [record], 0, os.RWF_APPEND)
            os.fsync(descriptors[index % 2])
            acknowledged.append(record)
        for descriptor in descriptors:
            os.close(descriptor)
        content = read_file(cluster.get_path(0, "log"))
    lost_count = sum(record not in content for record in acknowledged)
    print(f"lost records of {len(acknowledged)} fsynced appends: expected=0 actual={lost_count}")
    return int(content != b"".join(acknowledged))


if __name__ == "__main__":
    exit_with_verdict(main)
