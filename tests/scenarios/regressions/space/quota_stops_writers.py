"""All nodes fill one limited directory, while some are killed and one is upgraded live.

They stop between 97% and 100% of the limit, and `quota get`, `quota check`, `df` and fsck agree.
The optional second argument is the node count.
"""

import errno
import json
import multiprocessing
import os
import sys
import time

from fault_cluster import (
    BINARY,
    KIB,
    MIB,
    Cluster,
    exit_with_verdict,
    get_time,
    run_rollfs,
    write_file,
)

NODE_COUNT = int(sys.argv[2]) if len(sys.argv) > 2 else 4
KILLED_NODES = range(NODE_COUNT - max(NODE_COUNT // 16, 1), NODE_COUNT)
WRITE_SIZE = 64 * KIB
LIMIT = NODE_COUNT * 16 * MIB
CONTEXT = multiprocessing.get_context("fork")
faults_injected = CONTEXT.Event()


def append_until_error(path: str) -> None:
    try:
        with open(path, "ab", buffering=0) as file:
            while True:
                file.write(b"q" * WRITE_SIZE)
                faults_injected.wait(0.05 if file.tell() < LIMIT / NODE_COUNT / 2 else None)
    except OSError as error:
        os._exit(error.errno or 0)


def run_test() -> int:
    with Cluster(NODE_COUNT, "20G") as cluster:
        mount, show = cluster.get_path(0), cluster.get_path(0, "show")
        os.mkdir(show)
        for node in range(NODE_COUNT):
            write_file(cluster.get_path(node, f"show/{node}"), b"e" * WRITE_SIZE)
        run_rollfs("quota", "set", mount, "--path", show, "--capacity", LIMIT)
        writers = [
            CONTEXT.Process(
                target=append_until_error,
                args=(cluster.get_path(node, f"show/{node}"),),
                daemon=True,
            )
            for node in range(NODE_COUNT)
        ]
        for writer in writers:
            writer.start()
        while os.stat(f"{show}/{NODE_COUNT - 1}").st_size == WRITE_SIZE:
            time.sleep(0.05)
        run_rollfs("upgrade", "node", cluster.get_path(1), "--binary", BINARY)
        for node in KILLED_NODES:
            cluster.control_node(node, "kill")
        start_time = get_time()
        faults_injected.set()
        for writer in writers:
            writer.join()
        errors = {writer.exitcode for writer in writers[: KILLED_NODES.start]}
        size = sum(entry.stat().st_blocks * 512 for entry in os.scandir(show))
        print(f"errors {errors} at {size / LIMIT:.2%} after {get_time() - start_time:.1f} s")
        write_file(cluster.get_path(1, "outside"), b"o" * MIB)
        quota = json.loads(run_rollfs("quota", "get", mount, "--path", show, "--json").stdout)
        check = json.loads(run_rollfs("quota", "check", mount, "--json").stdout)
        space = os.statvfs(cluster.get_path(2, "show"))
    assert cluster.fsck_result is not None
    conditions = {
        "EDQUOT": errors == {errno.EDQUOT},
        "size": 0.97 * LIMIT <= size <= LIMIT,
        "quota get": quota["used_bytes"] == size,
        "quota check": not check["wrong_accounts"] and not check["busy_accounts"],
        "df": (space.f_blocks * space.f_frsize, space.f_bavail * space.f_frsize)
        == (LIMIT, LIMIT - size),
        "fsck": cluster.fsck_result.returncode == 0,
    }
    print(conditions, quota, check)
    return int(not all(conditions.values()))


if __name__ == "__main__":
    exit_with_verdict(run_test)
