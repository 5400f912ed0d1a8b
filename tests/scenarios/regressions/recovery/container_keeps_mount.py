"""A copy of a mount in another mount namespace prevents neither a new mount nor a clean stop."""

import subprocess

from disk_image import get_disk_url
from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs, write_file


def run_scenario() -> int:
    with Cluster(2) as cluster:
        write_file(cluster.get_path(0, "file"), b"data")
        cluster.control_node(1, "stop")
        mountpoint = cluster.get_path(1)
        mount_arguments = ("mount", get_disk_url(cluster), mountpoint)
        run_rollfs(*mount_arguments)
        command = ["unshare", "--mount", "sh", "-c", f"echo; read line; cat {mountpoint}/file"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as container:
            container.stdout.readline()
            subprocess.run(["umount", mountpoint], check=True)
            refusal = run_rollfs(*mount_arguments, "-o", "ro", check=False).stderr
            mount = run_rollfs(*mount_arguments, check=False)
            stop = cluster.control_node(0, "stop", check=False)
            print(f"{refusal=} mount={mount.stderr!r} stop={stop.stderr!r}")
            if "still in use" not in refusal or mount.returncode or stop.returncode:
                return 1
            contents = [container.communicate(b"\n")[0], read_file(f"{mountpoint}/file")]
        subprocess.run(["umount", mountpoint], check=True)
    return int(contents != [b"data", b"data"])


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
