"""After the upgrade from 1.3.1, a job that lost stores under it, or its readers, get an error.

The jobs on node 1 store, and its daemon of release 1.3.1 crashes. It rejoins and is upgraded while
they are idle. Then each calls munmap and exits with status 0, as in upgrade_hides_lost_stores.
--control upgrades before the stores.
"""

import sys
import time

from fault_cluster import BINARY, ControlledCluster, exit_with_verdict, run_rollfs, write_file
from regressions.mapping.exit_hides_lost_stores import DATA, classify_result, start_process
from regressions.mapping.upgrade_hides_lost_stores import VARIANTS, run_job
from releases import PREVIOUS_BINARY


def main() -> int:
    with ControlledCluster(2, arguments=["-o", "max_protocol=1.3"]) as cluster:
        upgrade = ("upgrade", "node", cluster.get_path(1), "--binary")
        run_rollfs(*upgrade, PREVIOUS_BINARY)
        if "--control" in sys.argv:
            run_rollfs(*upgrade, BINARY)
        for name in VARIANTS:
            write_file(cluster.get_path(1, name), bytes(len(DATA)))
        jobs = {name: start_process(run_job, cluster.get_path(1, name)) for name in VARIANTS}
        for _, connection in jobs.values():
            connection.send("store")
            connection.recv()
        cluster.control_node(1, "crash")
        cluster.wait_until_healthy()
        time.sleep(3)  # The scans of /proc end.
        run_rollfs(*upgrade, BINARY)
        actual = {}
        for name, (job, connection) in jobs.items():
            if job.is_alive():
                connection.send("unmap")
            actual[name] = classify_result(job, cluster.get_path(0, name))
    print(f"results of the jobs: expected=none lost {actual=}")
    return int("lost" in actual.values())


if __name__ == "__main__":
    exit_with_verdict(main)
