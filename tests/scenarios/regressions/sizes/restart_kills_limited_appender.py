"""An append far below RLIMIT_FSIZE succeeds after a crash or an upgrade with an inflated size.

--control omits both. Python ignores the SIGXFSZ that ends other programs.
"""

import resource
import sys

from fault_cluster import (
    BINARY,
    ControlledCluster,
    exit_with_verdict,
    read_file,
    run_rollfs,
    write_file,
)
from inflated_size import inflate_size
from releases import PREVIOUS_BINARY


def append_after_restart(cluster: ControlledCluster, event: str) -> bytes | str:
    def upgrade_node(binary: str) -> None:
        if event == "upgrade":
            command = ("upgrade", "node", cluster.get_path(0), "--binary", binary)
            cluster.controller.apply(run_rollfs, command)

    upgrade_node(PREVIOUS_BINARY)
    with open(cluster.get_path(0, event), "a+b", buffering=0) as log:
        log.write(b"first\n")
        upgrade_node(BINARY)
        with inflate_size(cluster, 0, log.fileno()):
            if event == "crash":
                cluster.control_node(0, "crash")
        cluster.wait_until_healthy()
        upgrade_node(BINARY)
        try:
            log.write(b"second\n")
            write_file(cluster.get_path(1, event), b"remote\n", "ab")
            log.write(b"third\n")
        except OSError as error:
            return error.strerror
    return read_file(cluster.get_path(1, event))


def main() -> int:
    events = ["none"] if "--control" in sys.argv else ["crash", "upgrade"]
    expected = b"first\nsecond\nremote\nthird\n"
    with ControlledCluster(2, arguments=["-o", "max_protocol=1.3"]) as cluster:
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 40, resource.RLIM_INFINITY))
        results = {event: append_after_restart(cluster, event) for event in events}
    print(f"logs: {expected=}, actual {results}")
    return int(set(results.values()) != {expected})


if __name__ == "__main__":
    exit_with_verdict(main)
