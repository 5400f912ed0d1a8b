"""On format 1, which uses no spare space, a node can mount again after one crash.

The volume has 4 KiB sectors and 13 slots, all in use. One node writes a file, is killed and is
mounted again. --control unmounts it instead.
"""

import subprocess
import sys

from external_disk import ExternalDiskCluster, serve_disk
from fault_cluster import exit_with_verdict, run_rollfs, write_file

NODE_COUNT, MOUNT_TIMEOUT = 13, 20


def main() -> int:
    with serve_disk("--size", f"{NODE_COUNT * 128}M", "--sector-size", "4096") as url:
        run_rollfs("mkfs", url, "--format", "1")
        with ExternalDiskCluster(NODE_COUNT, arguments=["--disk", url]) as cluster:
            write_file(cluster.get_path(1, "file"), b"x" * 5000)
            cluster.control_node(1, "stop" if "--control" in sys.argv else "kill")
            command = ("cluster", "node", cluster.directory, 1, "start")
            try:
                error = run_rollfs(*command, check=False, timeout=MOUNT_TIMEOUT).stderr
            except subprocess.TimeoutExpired:
                error = f"no mount after {MOUNT_TIMEOUT} s"
            if error:
                subprocess.call(["grep", "-rhm1", "spare space", f"{cluster.directory}/logs"])
                cluster.control_node(1, "kill", check=False)
    print(f"error of the mount: expected='' actual={error!r}")
    return int(error != "")


if __name__ == "__main__":
    exit_with_verdict(main)
