"""Under protocol 1.2, an append far below RLIMIT_FSIZE succeeds after a crash or an upgrade.

--control omits both. Python ignores the SIGXFSZ that ends other programs.
"""

import os
import resource
import sys

from fault_cluster import BINARY, ControlledCluster, exit_with_verdict, run_rollfs, write_file


def append_after_restart(cluster: ControlledCluster, event: str) -> str:
    def upgrade_node(binary: str) -> None:
        if event == "upgrade":
            command = ("upgrade", "node", cluster.get_path(0), "--binary", binary)
            cluster.controller.apply(run_rollfs, command)

    upgrade_node(os.environ["ROLLFS_1_2_1_BINARY"])
    with open(cluster.get_path(0, event), "a+b", buffering=0) as log:
        log.write(b"first\n")
        upgrade_node(BINARY)
        if event == "crash":
            cluster.control_node(0, "crash")
            cluster.wait_until_healthy()
        os.fstat(log.fileno())
        try:
            for _ in range(3):
                write_file(cluster.get_path(1, event), b"remote\n", "ab")
                os.pread(log.fileno(), 100, 0)
            log.write(b"second\n")
        except OSError as error:
            return error.strerror
    return "success"


def main() -> int:
    events = ["none"] if "--control" in sys.argv else ["crash", "upgrade"]
    with ControlledCluster(2, arguments=["--format", "1"]) as cluster:
        run_rollfs("upgrade", "rollback", cluster.get_path(0))
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 40, resource.RLIM_INFINITY))
        results = {event: append_after_restart(cluster, event) for event in events}
    print(f"appends: expected success, actual {results}")
    return int(set(results.values()) != {"success"})


if __name__ == "__main__":
    exit_with_verdict(main)
