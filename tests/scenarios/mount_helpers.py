"""The helpers of mount(8) and umount(8), installed in the mount namespace of a scenario."""

import json
import os
import shutil
import subprocess
from collections.abc import Sequence
from pathlib import Path

from fault_cluster import BINARY, Cluster

HELPER_DIRECTORY = Path(__file__).resolve().parents[2] / "packaging/sbin"


def install_helpers(prefix: str) -> None:
    """Also gives the namespace its own utab. `prefix` is an empty directory."""
    os.makedirs("/run/mount", exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "none", "/run/mount"], check=True)
    shutil.copytree(HELPER_DIRECTORY, f"{prefix}/sbin")
    os.mkdir(f"{prefix}/bin")
    os.symlink(BINARY, f"{prefix}/bin/rollfs")
    os.mkdir(f"{prefix}/links")
    for helper in Path(prefix, "sbin").iterdir():
        os.symlink(helper, f"{prefix}/links/{helper.name}")
    subprocess.run(["mount", "--bind", f"{prefix}/links", "/sbin"], check=True)


def stop_only_node(cluster: Cluster) -> str:
    """Returns the location of the disk."""
    mounts = [line.split() for line in Path("/proc/mounts").read_text().splitlines()]
    disk = next(fields[0] for fields in mounts if fields[1] == cluster.get_path(0))
    cluster.control_node(0, "stop")
    return disk


def get_daemon_id(mountpoint: str, command_prefix: Sequence[str] = ()) -> int:
    command = [*command_prefix, BINARY, "status", mountpoint, "--json"]
    return json.loads(subprocess.check_output(command))["pid"]


def is_running(process_id: int) -> bool:
    try:
        return "State:\tZ" not in Path(f"/proc/{process_id}/status").read_text()
    except OSError:
        return False
