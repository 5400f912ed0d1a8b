"""A plain mount refuses a copy that includes the reservations, also once every member of the
original has restarted at another address. `-o adopt_device` accepts it for good.
"""

import shutil

from disk_image import access_image
from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs, write_file


def run_scenario() -> int:
    with Cluster(1, "64M") as original, Cluster(1, "64M") as copy:
        run_rollfs("cluster", "down", copy.directory)
        write_file(original.get_path(0, "file"), b"data")
        original.control_node(0, "pause")
        shutil.copytree(
            f"{original.directory}/image", f"{copy.directory}/image", dirs_exist_ok=True
        )
        for action in ("resume", "stop", "start"):
            original.control_node(0, action)
        mount = run_rollfs("cluster", "up", copy.directory, "--nodes", 1, check=False)
        print(f"expected a refused mount, actual status {mount.returncode}")
        if mount.returncode == 0:
            return 1
        run_rollfs("cluster", "up", copy.directory, "--nodes", 1, "-o", "adopt_device")
        content = read_file(copy.get_path(0, "file"))
        identities = [access_image(cluster, 144, 8) for cluster in (original, copy)]
    print(f"adopted copy: expected b'data' and two identities, actual {content} and {identities}")
    return int(content != b"data" or identities[0] == identities[1])


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
