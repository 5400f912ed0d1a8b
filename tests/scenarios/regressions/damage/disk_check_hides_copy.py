"""`disk check` does not make a copy of a mounted volume pass for the original.

The copy has the identifier of the original, so a mount recognizes it only by its missing
reservation. --control omits the check.
"""

import subprocess
import sys
from pathlib import Path

from disk_image import crash_all_nodes_at_exit
from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs


def main() -> int:
    with Cluster(1, "64M") as cluster:
        with crash_all_nodes_at_exit(cluster):
            pass
        run_rollfs("cluster", "down", cluster.directory)
        image = f"{cluster.directory}/image"
        Path(image, "reservations").write_bytes(bytes(4))  # The checksum of an empty table.
        if "--control" not in sys.argv:
            command = [BINARY, "disk", "serve", image, "--size", "64M", "--listen", "127.0.0.1:0"]
            with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
                try:
                    run_rollfs("disk", "check", server.stdout.readline().split()[-1], check=False)
                finally:
                    server.terminate()
        mount = run_rollfs("cluster", "up", cluster.directory, "--nodes", 1, check=False)
    print(f"mount of the copy: expected a refusal, actual {mount.returncode} {mount.stderr}")
    assert mount.returncode == 0 or "it has no reservation" in mount.stderr
    return int(mount.returncode == 0)


if __name__ == "__main__":
    exit_with_verdict(main)
