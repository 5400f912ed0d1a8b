"""A node stays a member while the reader of its log stalls. --control leaves room in the pipe."""

import fcntl
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from fault_cluster import BINARY, exit_with_verdict, run_rollfs

IS_CONTROL = "--control" in sys.argv


def start_service(*arguments: str, log_descriptor: int) -> tuple[subprocess.Popen[str], str]:
    """Returns the process and its first line of output, which it prints when it is ready."""
    process = subprocess.Popen(
        [BINARY, *arguments], stdout=subprocess.PIPE, stderr=log_descriptor, text=True
    )
    assert process.stdout
    return process, process.stdout.readline()


def main() -> int:
    with tempfile.TemporaryDirectory() as directory, open(f"{directory}/log", "a") as log:
        disk_options = (f"{directory}/image", "--size", "256M", "--listen", "127.0.0.1:0")
        disk, line = start_service("disk", "serve", *disk_options, log_descriptor=log.fileno())
        processes, url = [disk], line.split()[-1]
        reader, writer = os.pipe()
        capacity = fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)
        try:
            run_rollfs("mkfs", url)
            for node, descriptor in enumerate((log.fileno(), writer)):
                os.mkdir(f"{directory}/{node}")
                arguments = ("mount", url, f"{directory}/{node}", "--foreground")
                processes.append(start_service(*arguments, log_descriptor=descriptor)[0])
            time.sleep(1)
            os.read(reader, capacity)
            if not IS_CONTROL:
                os.write(writer, bytes(capacity))
            # The daemon logs one line for this command.
            processes.append(subprocess.Popen([BINARY, "tune", f"{directory}/1", "-o", "hard"]))
            time.sleep(10)
            lines = Path(log.name).read_text().splitlines()
        finally:
            fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 4 * capacity)
            for process in reversed(processes):
                process.terminate()
                process.wait()
    evictions = [line for line in lines if " evicts " in line]
    print(f"expected no eviction, actual {evictions}")
    return int(bool(evictions))


if __name__ == "__main__":
    exit_with_verdict(main)
