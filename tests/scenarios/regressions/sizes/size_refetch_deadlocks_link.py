"""Under protocol 1.3, a sendfile() at the end of a log does not deadlock with a remote link().

--rename renames the log instead. --control only appends to it.
"""

import multiprocessing
import os
import sys

from fault_cluster import MIB, Cluster, exit_with_verdict, get_time, run_rollfs, write_file

DURATION_S, TIMEOUT_S = 8, 32


def follow_log(path: str, deadline: float) -> None:
    with open(path, "rb") as log, open(os.devnull, "wb") as sink:
        while get_time() < deadline:
            os.sendfile(sink.fileno(), log.fileno(), None, MIB)


def change_log(path: str, deadline: float) -> None:
    with open(path, "ab", buffering=0) as log:
        while get_time() < deadline:
            log.write(b"x" * 1000)
            if "--control" in sys.argv or get_time() < deadline - DURATION_S + 1:
                continue
            if "--rename" in sys.argv:
                os.rename(path, f"{path}.1")
                os.rename(f"{path}.1", path)
            else:
                os.link(path, f"{path}.1")
                os.unlink(f"{path}.1")


def main() -> int:
    with Cluster(2) as cluster:
        run_rollfs("upgrade", "rollback", cluster.get_path(0))
        write_file(cluster.get_path(0, "log"), b"x")
        deadline = get_time() + DURATION_S
        jobs = [
            multiprocessing.Process(target=job, args=(cluster.get_path(node, "log"), deadline))
            for node, job in enumerate((change_log, follow_log))
        ]
        for job in jobs:
            job.start()
        for job in jobs:
            job.join(max(0, deadline + TIMEOUT_S - get_time()))
        statuses = [job.exitcode for job in jobs]
        if None in statuses:
            print(run_rollfs("locks", cluster.get_path(0), check=False).stdout[:400])
            for node in (0, 1):
                cluster.control_node(node, "kill", check=False)
    print(f"exit statuses of writer and follower: expected [0, 0], actual {statuses}")
    return int(statuses != [0, 0])


if __name__ == "__main__":
    exit_with_verdict(main)
