"""Under protocol 1.3, calls are right after each event that leaves a cached size inflated."""

import os
import resource
import sys
import time

from fault_cluster import (
    BINARY,
    MIB,
    ControlledCluster,
    exit_with_verdict,
    run_rollfs,
    write_file,
)
from inflated_size import inflate_size
from releases import PREVIOUS_BINARY

RECORD = b"x" * 1000


def count_copied_bytes(descriptor: int) -> int:
    with open(os.memfd_create("copy"), "rb") as target:
        return os.sendfile(target.fileno(), descriptor, 0, MIB)


def main() -> int:
    failures = []

    def check_value(name: str, expected: int, actual: int) -> None:
        if actual != expected:
            failures.append(f"{name}: expected={expected} actual={actual}")

    with ControlledCluster(2) as cluster:
        remote_path, root = cluster.get_path(0, "log"), cluster.get_path(1)

        def append_remotely() -> int:
            write_file(remote_path, RECORD, "ab")
            return os.path.getsize(remote_path)

        def expire_lease(is_crashing: bool = False) -> None:
            with inflate_size(cluster, 1, descriptor):
                if is_crashing:
                    cluster.control_node(1, "crash")
            cluster.wait_until_healthy()

        append_remotely()
        descriptor = os.open(f"{root}/log", os.O_RDWR)
        append_remotely()
        if "--control" not in sys.argv:
            run_rollfs("upgrade", "rollback", root)
        check_value("copy after the rollback", append_remotely(), count_copied_bytes(descriptor))

        append_remotely()
        expire_lease()
        os.fchmod(descriptor, 0o600)
        check_value("copy after a chmod", append_remotely(), count_copied_bytes(descriptor))
        check_value("fstat", append_remotely(), os.fstat(descriptor).st_size)
        size = append_remotely()
        expire_lease()
        os.pwritev(descriptor, [RECORD], 0, os.RWF_APPEND)
        check_value("copy after RWF_APPEND", size + len(RECORD), count_copied_bytes(descriptor))

        append_remotely()
        expire_lease(is_crashing=True)
        check_value("copy after a crash", append_remotely(), count_copied_bytes(descriptor))

        expire_lease()
        for binary in (BINARY, PREVIOUS_BINARY, BINARY):
            size = append_remotely()
            run_rollfs("upgrade", "node", root, "--binary", binary)
            os.pwritev(descriptor, [RECORD], 0, os.RWF_APPEND)
            check_value(f"append under {binary}", size + len(RECORD), os.path.getsize(remote_path))

        with open(f"{root}/journal", "a+b", buffering=0) as file:
            file.write(RECORD)
            os.rename(cluster.get_path(0, "journal"), cluster.get_path(0, "rotated"))
            time.sleep(2)
            file.write(RECORD)
            check_value("position after a remote rename", 2 * len(RECORD), file.tell())

        limits = resource.getrlimit(resource.RLIMIT_FSIZE)
        resource.setrlimit(resource.RLIMIT_FSIZE, (MIB, limits[1]))
        append_remotely()
        appender = os.open(f"{root}/log", os.O_WRONLY | os.O_APPEND)
        append_remotely()
        expire_lease()
        check_value("append under RLIMIT_FSIZE", len(RECORD), os.write(appender, RECORD))
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        os.close(appender)
        os.close(descriptor)
    print(f"wrong results: expected none, actual {failures}")
    return int(bool(failures))


if __name__ == "__main__":
    exit_with_verdict(main)
