"""The common part of scenarios in which a slow direct read has a shared mapping as its buffer."""

import mmap
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection

from fault_cluster import KIB, MIB, Cluster, read_file, write_file
from regressions.mapping.exit_hides_lost_stores import TIMEOUT, start_process

DATA = b"x" * 16 * KIB
PAUSE_DURATION = 25
# PageWatcher releases pages that are older than 5 s once it has over 64 MiB.
RELEASE_AGE, WRITE_BACK_SIZE = 7, 80 * MIB


def copy_file(arguments: tuple[str, str, bool], connection: Connection) -> None:
    source_path, target_path, closes_source = arguments
    source, target = os.open(source_path, os.O_RDONLY), os.open(target_path, os.O_RDWR)
    mapping = mmap.mmap(target, len(DATA))
    connection.send("mapped")
    connection.recv()
    read = ThreadPoolExecutor(1).submit(os.preadv, source, [mapping], 0)
    time.sleep(2)
    if closes_source:
        os.close(source)
    connection.send("reading")
    assert read.result() == len(DATA), "the read was short"
    try:
        mapping.flush()
        os.fsync(target)
    except OSError as error:
        connection.send(error.errno)
    else:
        connection.send(0)


def write_back_other_file(cluster: Cluster, mountpoint: str) -> None:
    """Makes `mountpoint` drop the pages of the target, and exceed its limit of watched pages."""
    os.stat(cluster.get_path(0, "target"))
    time.sleep(RELEASE_AGE)
    write_back_large_mapping(cluster, mountpoint)


def write_back_large_mapping(cluster: Cluster, mountpoint: str) -> None:
    with open(f"{mountpoint}/other", "w+b") as file:
        file.truncate(WRITE_BACK_SIZE)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = b"y" * len(mapping)
            mapping.flush()
            os.stat(cluster.get_path(0, "other"))
            time.sleep(4)  # A scan of /proc precedes the release.


def run_slow_read(
    cluster: Cluster,
    mountpoint: str,
    run_trigger: Callable[[], object],
    closes_source: bool = False,
) -> tuple[int, int]:
    """Calls `run_trigger` while a job reads from a paused volume into a file on `mountpoint`.

    Returns the error of the job's msync or fsync, and otherwise 0 and the count of lost bytes.
    """
    with Cluster(1, arguments=["-o", "hard"]) as inputs:
        write_file(inputs.get_path(0, "source"), DATA)
        inputs.control_node(0, "stop")  # Empties the cache.
        inputs.control_node(0, "start")
        write_file(f"{mountpoint}/target", bytes(len(DATA)))
        arguments = (inputs.get_path(0, "source"), f"{mountpoint}/target", closes_source)
        job, connection = start_process(copy_file, arguments)
        inputs.inject_fault("pause-disk", "--duration", f"{PAUSE_DURATION}s")
        connection.send("read")
        assert connection.poll(TIMEOUT) and connection.recv(), "the read has not started"
        run_trigger()
        assert connection.poll(TIMEOUT), f"the job has no result after {TIMEOUT} s"
        error = connection.recv()
        job.join(TIMEOUT)
    return error, 0 if error else read_file(cluster.get_path(0, "target")).count(0)
