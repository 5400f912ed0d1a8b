"""A node that rejoins during `enable-acls` admits no user whom an ACL excludes."""

import os
import struct
import subprocess
import sys
import time

from fault_cluster import BINARY, ControlledCluster, exit_with_verdict, run_rollfs, write_file

IS_CONTROL = "--control" in sys.argv
USER_ID = 4321
# user::rw-, user:4321:---, group::r--, mask::r--, other::r--
ACL = struct.pack("<I", 2) + b"".join(
    struct.pack("<HHi", *entry)
    for entry in [(1, 6, -1), (2, 0, USER_ID), (4, 4, -1), (16, 4, -1), (32, 4, -1)]
)


def can_read(mountpoint: str) -> bool:
    return (
        subprocess.run(
            ["cat", "secret"],
            cwd=mountpoint,
            user=USER_ID,
            group=USER_ID,
            extra_groups=[],
            capture_output=True,
            check=False,
        ).returncode
        == 0
    )


def run_scenario() -> int:
    with ControlledCluster(3) as cluster:
        root = cluster.get_path(0)
        write_file(f"{root}/secret", b"secret")
        run_rollfs("enable-acls", root, check=False)
        for node in (0, 1):
            cluster.control_node(node, "stop")
            cluster.control_node(node, "start")
        cluster.control_node(2, "pause")
        run_rollfs("node", "evict", root, "node-2")
        time.sleep(5)
        if IS_CONTROL:
            cluster.control_node(2, "resume")
            cluster.wait_until_healthy()

        cluster.inject_fault("pause-disk", "--duration", "2500ms", "--node", 1)
        command = subprocess.Popen([BINARY, "enable-acls", root])
        time.sleep(0.7)
        cluster.control_node(2, "resume")
        command.wait(100)
        try:
            os.setxattr(f"{root}/secret", "system.posix_acl_access", ACL)
        except OSError as error:
            print(f"expected a refusal of the ACL or of the user, actual: {error.strerror}")
            return 0
        nodes = [node for node in range(3) if cluster.get_status(node)["state"] == "serving"]
        actual = [node for node in nodes if can_read(cluster.get_path(node))]
    print(f"expected no node to admit the excluded user, actual {actual}")
    return 1 if actual else 0


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
