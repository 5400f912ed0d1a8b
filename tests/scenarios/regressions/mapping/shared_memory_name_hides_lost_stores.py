"""Readers get EIO after an unnoticed loss of stores, also if the file's name ends in `-shm`.

Node 1 loses its disk path and is evicted. A job without a descriptor stores to the ordinary file
`frame0-shm`, calls munmap and exits with status 0. --control omits the eviction.
"""

from fault_cluster import ControlledCluster, exit_with_verdict
from regressions.mapping.unchecked_descriptor_hides_lost_stores import run_variant

MAX_ATTEMPT_COUNT = 4  # A signal can precede the munmap.


def main() -> int:
    with ControlledCluster(3) as cluster:
        for index in range(MAX_ATTEMPT_COUNT):
            actual = run_variant(cluster, f"frame{index}-shm")
            if actual != "signaled":
                break
    print(f"result of the job: expected=not lost {actual=}")
    return int(actual == "lost")


if __name__ == "__main__":
    exit_with_verdict(main)
