"""Under protocol 1.3, stores to a mapped header keep another node's fsynced append.

Both nodes run the given binary at protocol 1.3, as before `upgrade finalize`. Node 0 maps the
header of a log. Node 1 appends to the same page and calls fsync. Node 0 then stores to the header,
calls msync, stores again and calls stat. No calls overlap. The control stays at protocol 1.4.
"""

import mmap
import os
import sys

from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs, write_file

HEADER, RECORD = b"h" * 100, b"A" * 1000


def count_intact_bytes(is_control: bool) -> int:
    with Cluster(2) as cluster:
        if not is_control:
            run_rollfs("upgrade", "rollback", cluster.get_path(0), "--to", "1.3")
        local_path, remote_path = cluster.get_path(0, "log"), cluster.get_path(1, "log")
        write_file(local_path, HEADER)
        with open(local_path, "r+b") as file, mmap.mmap(file.fileno(), len(HEADER)) as header:
            write_file(remote_path, RECORD, "ab")
            header[0] += 1
            header.flush()
            header[0] += 1
            os.stat(local_path)
        return read_file(remote_path).count(RECORD[0])


def main() -> int:
    intact_size = count_intact_bytes("--control" in sys.argv)
    print(f"intact bytes of the fsynced append: expected={len(RECORD)} actual={intact_size}")
    return int(intact_size != len(RECORD))


if __name__ == "__main__":
    exit_with_verdict(main)
