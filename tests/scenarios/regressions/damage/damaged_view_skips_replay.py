"""One damaged byte in the newest view makes a cold start skip a log and lose fsynced data.

The cold start takes the damaged record for a torn write and uses the previous view, which lacks
the node that joined last. That log is not replayed, and no error is logged or returned. A refused
mount, or EIO, is accepted. The control omits the damage.
"""

import errno
import os
import signal
import struct
import sys

from fault_cluster import (
    MIB,
    Cluster,
    exit_with_verdict,
    read_file,
    write_file,
)

FILE_COUNT = 5
VIEW_MAGIC, VIEW_EPOCH_OFFSET, VIEW_BODY_OFFSET = b"ROLLVIEW", 24, 48


def damage_newest_view(cluster: Cluster) -> None:
    with open(f"{cluster.directory}/image/stripe-00", "r+b", buffering=0) as stripe:
        chunk = stripe.read(4 * MIB)
        offsets = [
            offset for offset in range(0, len(chunk), 512) if chunk.startswith(VIEW_MAGIC, offset)
        ]
        if len(offsets) != 2:
            raise RuntimeError(f"expected 2 view records, found them at offsets={offsets}")
        offset = VIEW_BODY_OFFSET + max(
            offsets, key=lambda start: struct.unpack_from("<Q", chunk, start + VIEW_EPOCH_OFFSET)
        )
        os.pwrite(stripe.fileno(), bytes([chunk[offset] ^ 1]), offset)


def read_or_describe_error(path: str) -> str:
    try:
        return read_file(path).decode()
    except OSError as error:
        return errno.errorcode[error.errno]


def run_scenario(cluster: Cluster) -> list[str]:
    cluster.control_node(1, "stop")
    cluster.control_node(1, "start")
    statuses = cluster.wait_until_healthy()
    if "--control" not in sys.argv:
        damage_newest_view(cluster)
    for index in range(FILE_COUNT):
        write_file(cluster.get_path(1, f"frame-{index}"), b"new")
    for status in statuses:
        os.killpg(os.getpgid(status["pid"]), signal.SIGKILL)
    for node in range(2):
        cluster.control_node(node, "kill")
    if cluster.control_node(0, "start", check=False).returncode:
        return ["refused"]
    return [
        read_or_describe_error(cluster.get_path(0, f"frame-{index}")) for index in range(FILE_COUNT)
    ]


def main() -> int:
    try:
        with Cluster(2) as cluster:
            contents = run_scenario(cluster)
    except Exception as error:
        print(f"set-up failed: {error!r}")
        return 2
    print(
        f"fsynced files after the cold start: expected 'new', EIO or a refusal, actual {contents}"
    )
    return int(not set(contents) <= {"new", "EIO", "refused"})


if __name__ == "__main__":
    exit_with_verdict(main)
