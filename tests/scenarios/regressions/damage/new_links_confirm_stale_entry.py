"""An online repair leaves a link for each name of a file that gains links during the repair.

An earlier repair has dropped a bucket of /shots with a link of /final, which was then removed. The
bucket becomes readable again, and the new index is damaged. During the second repair, a job links
/final into new directories. Nothing is renamed or removed. After the repair has finished, every
name but /final is removed. --control changes the times of /final instead of linking it.
"""

import os
import sys
import threading
import time
from collections.abc import Callable

from disk_image import flip_bit
from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs, write_file
from known_issues.repair.second_repair_restores_lost_name import list_indexes
from mount_state import get_error, wait_until
from regressions.backup.background_work_changes_frozen_volume import wait_for_scrub
from regressions.damage.second_repair_adopts_leaked_bucket import (
    DAMAGE_OFFSET,
    DATA,
    flip_bits_and_repair,
    list_buckets,
)
from regressions.damage.stopped_repair_frees_linked_file import remove_entries


def change_file(root: str, stop: threading.Event) -> None:
    while not stop.wait(0.02):
        if "--control" in sys.argv:
            os.utime(f"{root}/final")
        else:
            directory = f"{root}/job{time.monotonic_ns()}"
            os.mkdir(directory)
            os.link(f"{root}/final", f"{directory}/asset")


def remove_link(root: str) -> None:
    remove_entries(f"{root}/shots")
    assert os.stat(f"{root}/final").st_nlink == 1, "the first repair has raised the link count"


def check_repair_during_job(
    prepare_links: Callable[[str], None], run_job: Callable[[str, threading.Event], None]
) -> int:
    """Returns 1 if /final ends with too few links. `prepare_links` must empty /shots."""
    with Cluster(1, "128M") as cluster:
        root, shots, final = (cluster.get_path(0, name) for name in ("", "shots", "final"))
        os.mkdir(shots)
        write_file(final, DATA)
        os.link(final, f"{shots}/frame")
        directory = os.stat(shots).st_ino
        cluster.control_node(0, "stop")
        buckets, indexes = list_buckets(cluster, directory), list_indexes(cluster, directory)
        assert flip_bits_and_repair(cluster, buckets | indexes) == 0, "the first repair failed"
        prepare_links(root)
        cluster.control_node(0, "stop")
        for offset in buckets | (list_indexes(cluster, directory) - indexes):
            flip_bit(cluster, offset + DAMAGE_OFFSET)
        cluster.control_node(0, "start")
        cluster.inject_fault("slow-disk", "--latency", "50ms")
        run_rollfs("scrub", "start", root, "--repair")

        stop = threading.Event()
        job = threading.Thread(target=run_job, args=(root, stop))
        job.start()
        is_rebuilt = wait_until(lambda: get_error(os.listdir, shots) == 0)
        stop.set()
        job.join()
        assert is_rebuilt, "the second repair has not rebuilt /shots"
        cluster.inject_fault("heal")
        assert wait_for_scrub(root), "the second repair has not finished"
        paths = [f"{parent}/{name}" for parent, _, names in os.walk(root) for name in names]
        link_count = os.stat(final).st_nlink
        for path in set(paths) - {final}:
            os.unlink(path)
        cluster.control_node(0, "stop")
        cluster.control_node(0, "start")
        actual = get_error(read_file, final) or read_file(final)
    print(f"name_count={len(paths)} {link_count=}; content of /final: expected={DATA} {actual=}")
    return int(link_count < len(paths) or actual != DATA)


if __name__ == "__main__":
    exit_with_verdict(lambda: check_repair_during_job(remove_link, change_file))
