"""The common part of scenarios in which a daemon restarts while a removed file is open."""

import contextlib
import errno
import json
import os
import signal
from collections.abc import Callable
from typing import Any

from fault_cluster import ControlledCluster, run_rollfs
from node_log import wait_for_log_line

FILE_NAME = "scratch"


def query_status(cluster: ControlledCluster) -> dict[str, Any]:
    """Returns the status of node 0, without a child that inherits descriptors on node 1."""
    arguments = ("status", cluster.get_path(0), "--json")
    return json.loads(cluster.controller.apply(run_rollfs, arguments).stdout)


def check_file_after_restart(
    cluster: ControlledCluster,
    process_id: int,
    run_trigger: Callable[[ControlledCluster], None],
    is_unlinked: bool = True,
) -> int:
    """Calls `run_trigger` while `process_id`, the daemon of node 1, is absent."""
    descriptor = os.open(cluster.get_path(1, FILE_NAME), os.O_RDWR | os.O_CREAT)
    if is_unlinked:
        os.unlink(cluster.get_path(1, FILE_NAME))
    os.write(descriptor, b"data")
    os.fsync(descriptor)
    daemon = os.pidfd_open(process_id)
    os.kill(process_id, signal.SIGSTOP)  # Delays the restart, as a core dump does.
    try:
        run_trigger(cluster)
    finally:
        with contextlib.suppress(ProcessLookupError):  # The supervisor can have ended it.
            signal.pidfd_send_signal(daemon, signal.SIGKILL)
        os.close(daemon)
    wait_for_log_line(cluster, 1, b"has rejoined")
    try:
        with open(descriptor, "rb", buffering=0):
            result = os.pread(descriptor, 10, 0).decode()
    except OSError as error:
        result = errno.errorcode[error.errno]
    print(f"pread of the open, unlinked file: expected data, actual {result}")
    return int(result != "data")
