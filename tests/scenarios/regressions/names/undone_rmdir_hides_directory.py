"""A directory is usable on a node whose rmdir of it an eviction has interrupted.

Usage: undone_rmdir_hides_directory.py ROLLFS_BINARY [--control] [--writeback]

A process has the directory open. Its node loses its disk, removes the directory, is
evicted and rejoins. Node 0 then writes a file there. --control omits the rmdir.
"""

import multiprocessing
import os
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict, run_rollfs, write_file


def main() -> int:
    options = ("-o", "writeback") if "--writeback" in sys.argv else ()
    with ControlledCluster(3, arguments=options) as cluster:
        statuses = cluster.wait_until_healthy()
        node = next(index for index in (1, 2) if not statuses[index]["is_coordinator"])
        path = cluster.get_path(node, "job/frames")
        os.makedirs(path)
        write_file(cluster.get_path(node, "job/scene"), b"scene")
        descriptor = os.open(path, os.O_PATH)
        os.listdir(path)
        time.sleep(1.5)
        cluster.control_node(node, "disconnect-disk")
        function = os.stat if "--control" in sys.argv else os.rmdir
        caller = multiprocessing.Process(target=function, args=(path,), daemon=True)
        caller.start()
        caller.join(1)
        arguments = ("node", "evict", cluster.get_path(0), statuses[node]["name"])
        cluster.controller.apply(run_rollfs, arguments)
        caller.kill()  # Otherwise the rejoin would finish its call.
        caller.join()
        os.makedirs(cluster.get_path(0, "job/frames"), exist_ok=True)
        cluster.control_node(node, "reconnect-disk")
        cluster.wait_until_healthy()
        write_file(cluster.get_path(0, "job/frames/0001"), b"frame")
        time.sleep(3)
        names = os.listdir(path)
        exists = os.path.exists(f"{path}/0001")
        os.close(descriptor)
    print(f"listing on the rejoined node: expected=['0001'] actual={names} exists={exists}")
    return int(names != ["0001"] or not exists)


if __name__ == "__main__":
    exit_with_verdict(main)
