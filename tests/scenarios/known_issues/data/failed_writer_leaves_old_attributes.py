"""With durability=close, stat after the writer's failure gives the returned changes, or an error.

Node 1 loses its disk path, appends to a file and changes its mode, and is killed before the commit.
Node 0 then calls stat. --control keeps the disk path, and calls fsync before the kill.
"""

import os
import stat
import sys

from fault_cluster import KIB, ControlledCluster, exit_with_verdict
from uncommitted_changes import get_error, start_call

RECORD, MODE, CALL_TIMEOUT = b"x" * KIB, 0o400, 5
IS_CONTROL = "--control" in sys.argv


def change_file(descriptor: int) -> None:
    os.write(descriptor, RECORD)
    os.fchmod(descriptor, MODE)


def main() -> int:
    with ControlledCluster(3, arguments=["-o", "durability=close"]) as cluster:
        descriptor = os.open(cluster.get_path(1, "frame"), os.O_WRONLY | os.O_CREAT, 0o644)
        os.write(descriptor, RECORD)  # The first write is not deferred.
        if not IS_CONTROL:
            cluster.control_node(1, "disconnect-disk")
        call = start_call(change_file, descriptor)
        if IS_CONTROL:
            call.result()
            os.fsync(descriptor)
        has_returned = get_error(call.result, CALL_TIMEOUT) == 0
        cluster.control_node(1, "kill")
        get_error(os.close, descriptor)
        if not has_returned:
            print("the changes have not returned without a commit")
            return 0
        try:
            status = os.stat(cluster.get_path(0, "frame"))
        except OSError as error:
            print(f"stat failed: {error}")
            return 0
    expected, actual = (
        (2 * len(RECORD), oct(MODE)),
        (status.st_size, oct(stat.S_IMODE(status.st_mode))),
    )
    print(f"size and mode: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
