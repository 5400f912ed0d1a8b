"""A snapshot whose daemon restarts on a half-copied device fails with EIO."""

import errno
import json
import os
import signal

from disk_image import copy_chunks, mount_snapshot
from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, run_rollfs, write_file


def copy_prefix(production: Cluster, backup: Cluster, size: int) -> None:
    production.control_node(0, "pause")
    copy_chunks(production, backup, 0, size)
    production.control_node(0, "resume")


def run_scenario() -> int:
    with Cluster(1, "64M") as production, Cluster(1, "64M") as backup:
        backup.control_node(0, "stop")
        write_file(production.get_path(0, "public"), b"p" * 24 * MIB)
        copy_prefix(production, backup, 64 * MIB)
        with mount_snapshot(backup) as mountpoint:
            process_id = json.loads(run_rollfs("status", mountpoint, "--json").stdout)["pid"]
            os.truncate(production.get_path(0, "public"), 0)
            write_file(production.get_path(0, "secret"), b"s" * 24 * MIB)
            copy_prefix(production, backup, 32 * MIB)
            os.kill(process_id, signal.SIGKILL)
            try:
                actual = {
                    name: bytes(set(read_file(f"{mountpoint}/{name}")))
                    for name in os.listdir(mountpoint)
                }
            except OSError as error:
                actual = errno.errorcode[error.errno]
    print(f"expected EIO, actual {actual}")
    return int(actual != "EIO")


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
