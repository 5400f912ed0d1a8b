"""`upgrade convert` continues after kills, on a small volume with 4 KiB sectors and a full tree.

Release 1.3.1 fills the volume of format 1. The command is killed when it has set the feature, and
twice more while it converts. No mount may serve the volume meanwhile, and the tree must not change.
"""

import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from external_disk import ExternalDiskCluster, serve_disk
from fault_cluster import BINARY, exit_with_verdict, run_rollfs
from file_tree import describe_file, fill_directory
from releases import PREVIOUS_BINARY

DIRECTORY_COUNT, KILL_DELAYS = 16, (0, 0.2, 0.4)


def is_mount_refused(url: str, cause: str) -> bool:
    with tempfile.TemporaryDirectory() as mountpoint:
        result = run_rollfs("mount", url, mountpoint, check=False)
        if result.returncode == 0:
            subprocess.run(["umount", mountpoint], check=True)
    return cause in result.stderr


def interrupt_conversion(url: str, delay: float) -> None:
    """Kills the command `delay` seconds after it has joined a volume with the feature."""
    command = [BINARY, "upgrade", "convert", url]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        if delay:
            next(line for line in process.stderr if "replayed the log" in line)
        while not delay and is_mount_refused(url, "has disk format 1"):
            assert process.poll() is None, "the conversion has failed"
        time.sleep(delay)
        process.kill()


def main() -> int:
    with (
        serve_disk("--size", "1G", "--sector-size", "4096", "--latency", "5ms") as url,
        ThreadPoolExecutor(DIRECTORY_COUNT) as executor,
    ):
        subprocess.run([PREVIOUS_BINARY, "mkfs", url, "--format", "1"], check=True)
        arguments = ["--disk", url, "--binary", PREVIOUS_BINARY]
        with ExternalDiskCluster(1, arguments=arguments) as cluster:
            directories = [cluster.get_path(0, str(index)) for index in range(DIRECTORY_COUNT)]
            list(executor.map(fill_directory, directories, range(DIRECTORY_COUNT)))
            expected = list(executor.map(describe_file, directories))
            cluster.control_node(0, "kill")
            refusals = []
            for delay in KILL_DELAYS:
                interrupt_conversion(url, delay)
                refusals.append(is_mount_refused(url, "unfinished conversion"))
            run_rollfs("upgrade", "convert", url)
            cluster.control_node(0, "start", "--binary", BINARY)
            is_equal = list(executor.map(describe_file, directories)) == expected
        is_clean = run_rollfs("fsck", url, check=False).returncode == 0
    print(f"expected an equal and clean volume, actual {is_equal=} {is_clean=} {refusals=}")
    if not (is_equal and is_clean):
        return 1
    return 0 if refusals[0] else 2


if __name__ == "__main__":
    exit_with_verdict(main)
