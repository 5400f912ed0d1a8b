"""After a restore and a second `grow`, `fsck --repair` adds discarded files with other files' data.

A volume is copied, grown and used. The copy is written back to the enlarged device, repaired and
grown again. The added groups still have the valid records of the discarded files. A later repair
that has only one orphan to free takes them for live files. No sector is damaged.
--control zeroes the device beyond the copy during the restore.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import sys

from fault_cluster import (
    BINARY,
    MIB,
    Cluster,
    exit_with_verdict,
    read_file,
    run_rollfs,
    write_file,
)

IS_CONTROL = "--control" in sys.argv
CHUNK_SIZE, ORIGINAL_SIZE, GROWN_SIZE, FILE_SIZE = 4 * MIB, 64 * MIB, 256 * MIB, MIB


def restore_copy(copy_directory: str, image_directory: str) -> None:
    """Writes the copy to the start of the stopped stand-in's device, as dd(1) would."""
    for chunk in range((GROWN_SIZE if IS_CONTROL else ORIGINAL_SIZE) // CHUNK_SIZE):
        name, offset = f"stripe-{chunk % 31:02}", chunk // 31 * CHUNK_SIZE
        data = b""
        if chunk * CHUNK_SIZE < ORIGINAL_SIZE:
            data = read_file(f"{copy_directory}/{name}")[offset : offset + CHUNK_SIZE]
        with open(f"{image_directory}/{name}", "r+b") as stripe:
            os.pwrite(stripe.fileno(), data.ljust(CHUNK_SIZE, b"\0"), offset)


def repair_image(image_directory: str) -> None:
    server = subprocess.Popen(
        [
            BINARY,
            "disk",
            "serve",
            image_directory,
            "--size",
            str(GROWN_SIZE),
            "--listen",
            "127.0.0.1:0",
        ],
        stdout=subprocess.PIPE,
        text=True,
    )
    try:
        run_rollfs("fsck", server.stdout.readline().split()[-1], "--repair")
    finally:
        server.terminate()
        server.wait()


def make_content(name: str) -> bytes:
    return name.encode().ljust(16) * (FILE_SIZE // 16)


def write_files(cluster: Cluster, prefix: str, file_count: int) -> list[str]:
    names = [f"{prefix}-{index}" for index in range(file_count)]
    for name in names:
        write_file(cluster.get_path(0, name), make_content(name))
    return names


def run_scenario() -> int:
    with Cluster(1, ORIGINAL_SIZE) as cluster:
        directory, mountpoint = cluster.directory, cluster.get_path(0)
        os.mkdir(f"{mountpoint}/shots")
        os.mkdir(f"{mountpoint}/private", 0o700)
        write_files(cluster, "base", 40)
        for index in range(2700):  # The volume has 3,072 inodes.
            os.mknod(f"{mountpoint}/empty-{index}")
        run_rollfs("cluster", "down", directory)
        shutil.copytree(f"{directory}/image", f"{directory}/copy")

        run_rollfs("cluster", "up", directory, "--nodes", 1)
        cluster.inject_fault("grow-disk", "--size", GROWN_SIZE)
        run_rollfs("grow", mountpoint)
        for index in range(1500):
            write_file(f"{mountpoint}/shots/discarded-{index}", b"discarded".ljust(16) * 4096)
        run_rollfs("cluster", "down", directory)

        restore_copy(f"{directory}/copy", f"{directory}/image")
        repair_image(f"{directory}/image")
        run_rollfs("cluster", "up", directory, "--nodes", 1)
        if run_rollfs("grow", mountpoint, check=False).returncode:
            print("expected 0 files in /shots or a refusal, actual: the second grow was refused")
            return 0
        write_files(cluster, "private/key", 60)
        assert os.listdir(f"{mountpoint}/shots") == []
        process_groups = [os.getpgid(status["pid"]) for status in cluster.wait_until_healthy()]
        with contextlib.suppress(OSError), open(f"{mountpoint}/scratch", "wb") as orphan:
            os.unlink(orphan.name)
            os.fsync(orphan.fileno())
            for process_group in process_groups:  # Leaves the state of a copy of the mounted disk.
                os.killpg(process_group, signal.SIGKILL)
        run_rollfs("cluster", "down", directory)

        repair_image(f"{directory}/image")
        run_rollfs("cluster", "up", directory, "--nodes", 1)
        names = os.listdir(f"{mountpoint}/shots")
        exposing_count = sum(
            b"private/key" in read_file(f"{mountpoint}/shots/{name}") for name in names
        )
    print(
        "expected 0 files in /shots, "
        f"actual {len(names)}, of which {exposing_count} have data of /private"
    )
    return 1 if names else 0


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
