"""One damaged bit in the newest view undoes no completed rollback or finalize.

All nodes are killed after the version change. If the cold start is refused, the advised repair
runs. The intact header of the record names the active version, which must not change (VER-1). The
control omits the damage.
"""

import os
import signal
import struct
import sys
import time

from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, run_rollfs

VIEW_MAGIC, VIEW_EPOCH_OFFSET, DAMAGE_OFFSET = b"ROLLVIEW", 24, 48


def damage_newest_view(cluster: Cluster) -> None:
    with open(f"{cluster.directory}/image/stripe-00", "r+b", buffering=0) as stripe:
        chunk = stripe.read(4 * MIB)
        offsets = [
            offset for offset in range(0, len(chunk), 512) if chunk.startswith(VIEW_MAGIC, offset)
        ]
        if len(offsets) != 2:
            raise RuntimeError(f"expected 2 view records, found them at offsets={offsets}")
        offset = DAMAGE_OFFSET + max(
            offsets, key=lambda start: struct.unpack_from("<Q", chunk, start + VIEW_EPOCH_OFFSET)
        )
        os.pwrite(stripe.fileno(), bytes([chunk[offset] ^ 1]), offset)


def get_version_after_outage(commands: list[str]) -> str:
    with Cluster(2) as cluster:
        for command in commands:
            run_rollfs("upgrade", command, cluster.get_path(0))
            time.sleep(3)  # Every heartbeat then names the newest view.
        statuses = cluster.wait_until_healthy()
        for status in statuses:
            os.killpg(os.getpgid(status["pid"]), signal.SIGKILL)
        for node in range(2):
            cluster.control_node(node, "kill")
        if "--control" not in sys.argv:
            damage_newest_view(cluster)
        if cluster.control_node(0, "start", check=False).returncode:
            url = read_file(f"{cluster.directory}/logs/disk.log").split()[2].decode()
            print(run_rollfs("fsck", url, "--repair").stdout.splitlines()[0])
            cluster.control_node(0, "start")
        cluster.control_node(1, "start")
        return cluster.wait_until_healthy()[0]["protocol_version"]


def main() -> int:
    expected = {"rollback": "1.3", "finalize": "1.4"}
    actual = {
        "rollback": get_version_after_outage(["rollback"]),
        "finalize": get_version_after_outage(["rollback", "finalize"]),
    }
    print(f"protocol version after the outage: expected {expected}, actual {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
