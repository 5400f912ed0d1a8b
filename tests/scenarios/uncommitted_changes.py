"""The set-up of scenarios in which a node fails before it can commit a change."""

import contextlib
import json
import mmap
import os
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait

from fault_cluster import ControlledCluster, get_time, run_rollfs
from shared_mapping import map_file, unmap_file

STORED_DATA = b"new"
EVICTION_TIMEOUT = 90


@contextlib.contextmanager
def hold_stores(cluster: ControlledCluster, *names: str) -> Iterator[None]:
    """Disconnects the disk of node 1, and stores STORED_DATA there at offset 0 of each file.

    At the exit, reconnects the disk, waits for the node, and closes the files like an exiting
    process, which ignores errors. Until then, a child process would block in its close.
    """
    descriptors = [os.open(cluster.get_path(1, name), os.O_RDWR) for name in names]
    mappings = [map_file(descriptor, mmap.PAGESIZE) for descriptor in descriptors]
    for mapping in mappings:  # Also loads the page.
        assert mapping[: len(STORED_DATA)] != STORED_DATA, "the store would change nothing"
    cluster.control_node(1, "disconnect-disk")
    for mapping in mappings:
        mapping[: len(STORED_DATA)] = STORED_DATA
    yield
    cluster.control_node(1, "reconnect-disk")
    cluster.wait_until_healthy()
    for descriptor, mapping in zip(descriptors, mappings, strict=True):
        unmap_file(mapping)
        with contextlib.suppress(OSError):
            os.close(descriptor)


def evict_node(cluster: ControlledCluster, node: int) -> None:
    """Also succeeds if the other nodes evict `node` first."""
    root, deadline = cluster.get_path(0), get_time() + EVICTION_TIMEOUT
    while get_time() < deadline:
        arguments = ("node", "evict", root, f"node-{node}")
        if cluster.controller.apply(run_rollfs, arguments, {"check": False}).returncode == 0:
            return
        status = json.loads(cluster.controller.apply(run_rollfs, ("status", root, "--json")).stdout)
        if status["state"] == "serving" and len(status["members"]) < cluster.node_count:
            return
    raise RuntimeError(f"node={node} is still a member after {EVICTION_TIMEOUT} s")


def start_call(function: Callable[..., object], *arguments: object) -> Future:
    """Returns when the call has ended, or has waited for its commit for 1 s."""
    call = ThreadPoolExecutor(1).submit(function, *arguments)
    wait([call], timeout=1)
    return call


def get_error(function: Callable[..., object], *arguments: object) -> int | None:
    try:
        function(*arguments)
    except OSError as error:
        return error.errno
    return 0
