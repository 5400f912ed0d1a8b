"""A crashed volume mounts while a repaired copy that included the reservations is mounted at the
address of its former coordinator.
"""

import shutil
import socket
import subprocess

from disk_image import crash_all_nodes_at_exit
from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs


def run_scenario(is_copied_while_unmounted: bool = False) -> int:
    with Cluster(1, "64M") as original, Cluster(1, "64M") as restored, socket.socket() as holder:
        address = original.wait_until_healthy()[0]["address"]
        run_rollfs("cluster", "down", restored.directory)
        image = f"{restored.directory}/image"
        if is_copied_while_unmounted:
            original.control_node(0, "stop")
            shutil.copytree(f"{original.directory}/image", image, dirs_exist_ok=True)
            original.control_node(0, "start")
            address = original.wait_until_healthy()[0]["address"]
        with crash_all_nodes_at_exit(original):
            pass
        # Keeps the port from other processes. The restored node can still listen on it.
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", int(address.split(":")[-1])))
        if not is_copied_while_unmounted:
            shutil.copytree(f"{original.directory}/image", image, dirs_exist_ok=True)
        command = [BINARY, "disk", "serve", image, "--size", "64M", "--listen", "127.0.0.1:0"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
            try:
                run_rollfs("fsck", server.stdout.readline().split()[-1], "--repair")
            finally:
                server.terminate()
        run_rollfs("cluster", "up", restored.directory, "--nodes", 1, "-o", f"listen={address}")
        mount = original.control_node(0, "start", check=False)
    print(f"expected mount status 0, actual {mount.returncode} {mount.stderr.splitlines()[-1:]}")
    return 1 if mount.returncode else 0


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
