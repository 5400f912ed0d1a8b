"""`missing_protections` lists data without checksums, also that of a file linked after the scrub.

An O_TMPFILE file is written on format 1, and stays open through the conversion and
`scrub start --add-checksums`. --control links it before the scrub.
"""

import json
import os
import sys

from fault_cluster import MIB, ControlledCluster, exit_with_verdict, run_rollfs
from releases import FORMAT_1_ARGUMENTS, convert_live


def main() -> int:
    with ControlledCluster(1, "128M", FORMAT_1_ARGUMENTS) as cluster:
        root = cluster.get_path(0)
        with open(os.open(root, os.O_TMPFILE | os.O_RDWR), "wb", buffering=0) as file:
            file.write(bytes(MIB))
            os.fsync(file.fileno())
            convert_live(cluster)
            if "--control" not in sys.argv:
                run_rollfs("scrub", "start", root, "--add-checksums", "--wait")
            directory = os.open("/proc/self/fd", os.O_RDONLY)
            os.link(str(file.fileno()), f"{root}/frame", src_dir_fd=directory)
        protections = cluster.wait_until_healthy()[0]["missing_protections"]
        scrub = json.loads(run_rollfs("scrub", "start", root, "--wait", "--json").stdout)
    print(f"missing_protections={protections} unverified_bytes={scrub['unverified_bytes']}")
    return int(scrub["unverified_bytes"] > 0 and not protections)


if __name__ == "__main__":
    exit_with_verdict(main)
