"""The common part of scenarios in which `sync` must report the loss of deferred writes."""

import contextlib
import os
import subprocess
from collections.abc import Callable
from pathlib import Path

from fault_cluster import ControlledCluster, read_file, run_rollfs, write_file
from uncommitted_changes import start_call

RECORD, DEFERRED_MODE = b"pixels", 0o400


def tune_node(cluster: ControlledCluster, options: str) -> None:
    cluster.controller.apply(run_rollfs, ("tune", cluster.get_path(1), "-o", options))


def check_loss_reports(run_trigger: Callable[[ControlledCluster], None], has_loss: bool) -> int:
    """Calls `run_trigger` while node 1 has no disk, and has deferred a write and a chmod.

    `sync FILE` must then fail on each node if and only if those are lost. A write that `writeback`
    once deferred runs at the same time. It must succeed and survive.
    """
    with ControlledCluster(2, arguments=["-o", "writeback,durability=close"]) as cluster:
        shots = cluster.get_path(1, "shots")
        os.mkdir(shots)
        for index in range(3):  # Later files need no disk read.
            write_file(f"{shots}/{index}", b"earlier")
        written, changed = (
            os.open(f"{shots}/{name}", os.O_WRONLY | os.O_CREAT) for name in ("written", "changed")
        )
        for descriptor in (written, changed):
            os.write(descriptor, RECORD)  # The first write is not deferred.

        cluster.control_node(1, "disconnect-disk")
        os.write(written, RECORD)
        os.fchmod(changed, DEFERRED_MODE)
        write = start_call(Path(f"{shots}/frame").write_bytes, RECORD)
        run_trigger(cluster)
        cluster.control_node(1, "reconnect-disk")
        write_error = write.exception(100)
        for descriptor in (written, changed):
            with contextlib.suppress(OSError):
                os.close(descriptor)
        cluster.wait_until_healthy()

        paths = [cluster.get_path(0, "shots/written"), f"{shots}/changed"]
        are_lost = [
            os.stat(paths[0]).st_size != 2 * len(RECORD),
            os.stat(paths[1]).st_mode & 0o777 != DEFERRED_MODE,
        ]
        are_reported = [subprocess.run(["sync", path]).returncode != 0 for path in paths]
        content = write_error or read_file(cluster.get_path(0, "shots/frame"))
    print(f"failures of sync: expected {are_lost}, actual {are_reported}")
    print(f"the write that was not deferred: expected {RECORD!r}, actual {content!r}")
    if are_reported != are_lost or content != RECORD:
        return 1
    return 0 if are_lost == [has_loss] * len(paths) else 2
