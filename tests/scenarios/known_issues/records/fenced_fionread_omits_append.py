"""FIONREAD on a fenced node counts another node's fsynced append, waits or fails."""

import fcntl
import struct
import termios

from fault_cluster import ControlledCluster, exit_with_verdict, write_file
from uncommitted_changes import start_call

SIZE = 1000


def main() -> int:
    with ControlledCluster(3, arguments=("-o", "hard")) as cluster:
        write_file(cluster.get_path(0, "log"), bytes(SIZE))
        with open(cluster.get_path(1, "log"), "rb", buffering=0) as log:
            log.read(1)
            cluster.control_node(1, "isolate")
            cluster.control_node(1, "disconnect-disk")
            write_file(cluster.get_path(0, "log"), bytes(SIZE), "ab")
            call = start_call(fcntl.ioctl, log, termios.FIONREAD, bytes(4))
            cluster.inject_fault("heal")
            if call.exception():
                return 0
    (actual,) = struct.unpack("i", call.result())
    print(f"FIONREAD: expected={2 * SIZE - 1} {actual=}")
    return int(actual != 2 * SIZE - 1)


if __name__ == "__main__":
    exit_with_verdict(main)
