"""A killed process stays in close while its daemon is stopped, and exits when that resumes."""

import multiprocessing
import os
from multiprocessing.synchronize import Barrier

from fault_cluster import Cluster, exit_with_verdict, write_file


def close_file(path: str, barrier: Barrier) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    barrier.wait(30)
    barrier.wait(30)
    os.close(descriptor)


def kill_closing_job() -> list[bool]:
    with Cluster(2) as cluster:
        write_file(cluster.get_path(0, "file"), b"data")
        barrier = multiprocessing.Barrier(2)
        job = multiprocessing.Process(
            target=close_file, args=(cluster.get_path(1, "file"), barrier), daemon=True
        )
        job.start()
        barrier.wait(30)
        cluster.control_node(1, "pause")
        barrier.wait(30)
        job.join(1)
        job.kill()
        job.join(1)
        states = [job.is_alive()]
        cluster.inject_fault("heal")
        job.join(60)
        states.append(job.is_alive())
    return states


def main() -> int:
    states = kill_closing_job()
    print(f"alive during and after the pause: expected [True, False], actual {states}")
    return int(states != [True, False])


if __name__ == "__main__":
    exit_with_verdict(main)
