"""A file has a link for each name from the moment in which an online repair rebuilds a directory.

An earlier repair has dropped a bucket of /shots with a link of /final, which was then removed. The
bucket becomes readable again, and the new index is damaged. /final keeps changing during the
second repair, which is stopped as soon as /shots is readable. Everything in /shots is then removed.
--control does not change /final.
"""

import os
import sys

from disk_image import flip_bit
from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs, write_file
from known_issues.repair.second_repair_restores_lost_name import list_indexes
from mount_state import get_error, wait_until
from regressions.damage.second_repair_adopts_leaked_bucket import (
    DAMAGE_OFFSET,
    DATA,
    flip_bits_and_repair,
    list_buckets,
)


def remove_entries(directory: str) -> None:
    for name in os.listdir(directory):
        os.unlink(f"{directory}/{name}")


def main() -> int:
    with Cluster(1, "128M") as cluster:
        root, shots, final = (cluster.get_path(0, name) for name in ("", "shots", "final"))
        os.mkdir(shots)
        write_file(final, DATA)
        os.link(final, f"{shots}/frame")
        directory = os.stat(shots).st_ino
        cluster.control_node(0, "stop")
        buckets, indexes = list_buckets(cluster, directory), list_indexes(cluster, directory)
        assert flip_bits_and_repair(cluster, buckets | indexes) == 0, "the first repair failed"
        remove_entries(shots)
        assert os.stat(final).st_nlink == 1, "the first repair has raised the link count"
        cluster.control_node(0, "stop")
        for offset in buckets | (list_indexes(cluster, directory) - indexes):
            flip_bit(cluster, offset + DAMAGE_OFFSET)
        cluster.control_node(0, "start")
        cluster.inject_fault("slow-disk", "--latency", "100ms")
        run_rollfs("scrub", "start", root, "--repair")

        def change_file_and_list() -> bool:
            if "--control" not in sys.argv:
                os.utime(final)
            return get_error(os.listdir, shots) == 0

        assert wait_until(change_file_and_list), "the second repair has not rebuilt /shots"
        name_count, link_count = 1 + len(os.listdir(shots)), os.stat(final).st_nlink
        run_rollfs("scrub", "stop", root)
        remove_entries(shots)
        cluster.inject_fault("heal")
        cluster.control_node(0, "stop")
        cluster.control_node(0, "start")
        actual = get_error(read_file, final) or read_file(final)
    print(f"{name_count=} {link_count=}; content of /final: expected={DATA} {actual=}")
    return int(link_count < name_count or actual != DATA)


if __name__ == "__main__":
    exit_with_verdict(main)
