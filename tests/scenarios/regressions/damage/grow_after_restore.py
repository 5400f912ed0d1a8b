"""After a restore and a second `grow`, one node crash lets new files overwrite fsynced files.

A volume is copied, grown, used and emptied by mistake. The copy is written back to the enlarged
device, repaired and grown again. The device still has bitmap sectors of the first growth, with the
same volume identifier and higher versions, so the replay of a crashed node skips its bitmap
updates. --control zeroes the device beyond the copy during the restore.
"""

import os
import shutil
import signal
import subprocess
import sys
import time

from fault_cluster import BINARY, MIB, Cluster, exit_with_verdict, read_file, run_rollfs, write_file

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
    with Cluster(2, ORIGINAL_SIZE) as cluster:
        directory, mountpoint = cluster.directory, cluster.get_path(0)
        write_files(cluster, "base", 40)
        run_rollfs("cluster", "down", directory)
        shutil.copytree(f"{directory}/image", f"{directory}/copy")

        run_rollfs("cluster", "up", directory, "--nodes", 2)
        cluster.inject_fault("grow-disk", "--size", GROWN_SIZE)
        run_rollfs("grow", mountpoint)
        write_files(cluster, "discarded", 150)
        for name in os.listdir(mountpoint):
            os.unlink(f"{mountpoint}/{name}")
        run_rollfs("cluster", "down", directory)

        restore_copy(f"{directory}/copy", f"{directory}/image")
        repair_image(f"{directory}/image")
        run_rollfs("cluster", "up", directory, "--nodes", 2)
        if run_rollfs("grow", mountpoint, check=False).returncode:
            print("expected 0 wrong files or a refusal, actual: the second grow was refused")
            return 0
        process_group = os.getpgid(cluster.wait_until_healthy()[0]["pid"])
        time.sleep(2)  # The next checkpoint then follows 1 s after the first write.
        names = write_files(cluster, "fsynced", 3)
        os.killpg(process_group, signal.SIGKILL)
        time.sleep(1)
        cluster.control_node(0, "start")
        cluster.wait_until_healthy()
        write_files(cluster, "later", 100)

        wrong_count = 0
        for name in names:
            actual = read_file(cluster.get_path(1, name))
            if actual != make_content(name):
                wrong_count += 1
                if wrong_count <= 3:
                    owners = {
                        actual[offset : offset + 16].strip() for offset in range(0, FILE_SIZE, 4096)
                    }
                    print(f"{name} contains blocks of {sorted(owners)}")
    print("final fsck:", cluster.fsck_result.stderr.strip() or "clean")
    print(f"expected 0 of {len(names)} fsynced files with wrong content, actual {wrong_count}")
    return 1 if wrong_count or cluster.fsck_result.returncode else 0


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
