"""While a descriptor with a lost lock exists, no thread of the kernel changes an exported mount.

A thread of nfsd acts for any client, also for one that has lost its lock. The worker of a loop
device stands in for it here.
"""

import os
import subprocess

from fault_cluster import MIB, Cluster, exit_with_verdict, run_rollfs, write_file
from node_log import wait_for_log_line
from uncommitted_changes import get_error

HOLDER_SCRIPT = 'exec 9<"$0"; flock 9; echo ready; read line'


def main() -> int:
    with Cluster(2, arguments=("-o", "export,hard")) as cluster:
        write_file(lock_path := cluster.get_path(1, "lock"), b"")
        write_file(image_path := cluster.get_path(1, "image"), bytes(MIB))
        command = ["sh", "-c", HOLDER_SCRIPT, lock_path]
        holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert holder.stdout.readline() == "ready\n", "the holder did not start"
        run_rollfs("node", "evict", cluster.get_path(0), "node-1")
        wait_for_log_line(cluster, 1, b"has rejoined")
        command = ["losetup", "--find", "--show", image_path]
        device_path = subprocess.check_output(command, text=True).strip()
        device = os.open(device_path, os.O_RDWR | os.O_SYNC)
        subprocess.run(["losetup", "--detach", device_path], check=True)  # At the last close.
        is_refused = [get_error(os.pwrite, device, b"x" * 4096, 0) != 0]
        holder.communicate("\n")
        os.stat(lock_path)
        is_refused.append(get_error(os.pwrite, device, b"y" * 4096, 0) != 0)
        os.close(device)
    print(f"refusal before and after the holder's exit: expected=[True, False] actual={is_refused}")
    return int(is_refused != [True, False])


if __name__ == "__main__":
    exit_with_verdict(main)
