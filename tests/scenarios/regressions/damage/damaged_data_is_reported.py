"""A read of damaged data returns wrong bytes, and nothing names the file."""

import errno
import json
import os

from disk_image import CHUNK_SIZE, access_image, flip_bit
from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, run_rollfs, write_file

MARKER = b"only this block has the marker"
NAME = 'shot/frame "1".exr'


def find_marker(cluster: Cluster) -> int:
    for offset in range(0, 64 * MIB, CHUNK_SIZE):
        chunk = access_image(cluster, offset, CHUNK_SIZE)
        for position in range(0, len(chunk), 4096):
            if chunk.startswith(MARKER + b"b", position):
                return offset + position
    raise LookupError("the image has no block with the marker")


def get_read_error(path: str) -> int:
    try:
        read_file(path)
    except OSError as error:
        return error.errno
    return 0


def list_damaged_paths(mountpoint: str) -> list[str]:
    status = json.loads(run_rollfs("status", mountpoint, "--json").stdout)
    return [file["path"] for file in status.get("damaged_files", [])]


def run_scenario() -> int:
    with Cluster(2, "64M") as cluster:
        mounts = [cluster.get_path(node) for node in (0, 1)]
        path = cluster.get_path(1, NAME)
        os.mkdir(cluster.get_path(0, "shot"))
        write_file(cluster.get_path(0, NAME), b"a" * MIB + MARKER + b"b" * MIB)
        flip_bit(cluster, find_marker(cluster))
        if (code := get_read_error(path)) != errno.EIO:
            print(f"expected EIO, actual errno {code}")
            return 1
        checks = {
            "status": [list_damaged_paths(mount) for mount in mounts[::-1]] == [[f"/{NAME}"]] * 2,
            "metrics": r'path="/shot/frame \"1\".exr"' in run_rollfs("metrics", mounts[0]).stdout,
            "log": f"/{NAME} (inode".encode() in read_file(f"{cluster.directory}/logs/node-1.log"),
        }
        scrub = run_rollfs("scrub", "start", mounts[1], "--wait", check=False)
        checks["failed scrub"] = scrub.returncode != 0 and f"damaged: {path}: " in scrub.stdout
        write_file(path, b"restored")
        checks["status after the overwrite"] = not list_damaged_paths(mounts[1])
        scrub = run_rollfs("scrub", "start", mounts[0], "--wait", "--rate", "1G", "--json")
        checks["clean scrub"] = json.loads(scrub.stdout)["checked_bytes"] == 4096
    print(f"expected every check to pass, actual {checks}")
    return int(not all(checks.values()))


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
