"""After a killed writer has exited, all reads on its node agree on whether its write took effect.

Node 1 has the file open and is paused, so a write on node 0 that extends the file commits and then
waits for node 1. The writer gets SIGKILL and exits. Node 0 then reads the file with pread, with
sendfile and through a mapping. --control resumes node 1 before the kill.
"""

import mmap
import os
import subprocess
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict, write_file

IS_CONTROL = "--control" in sys.argv
OLD_DATA, NEW_DATA = b"old", b"new and longer"
MAX_SIZE, MAX_TRIAL_COUNT = 100, 5


def read_with_sendfile(descriptor: int) -> bytes:
    with open(os.memfd_create("copy"), "rb") as copy:
        size = os.sendfile(copy.fileno(), descriptor, 0, MAX_SIZE)
        return os.pread(copy.fileno(), size, 0)


def run_trial(cluster: ControlledCluster, name: str) -> bool | None:
    """Returns True for a violation, and None if the write has had no effect."""
    write_file(cluster.get_path(0, name), OLD_DATA)
    # The writer must inherit no descriptor of node 1, whose close would block its exit.
    command = ["dd", f"of={cluster.get_path(0, name)}", "bs=4096", "conv=notrunc"]
    with (
        subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0) as writer,
        open(cluster.get_path(1, name), "rb"),
        open(cluster.get_path(0, name), "rb") as reader,
        mmap.mmap(reader.fileno(), 0, prot=mmap.PROT_READ) as mapping,
    ):
        assert writer.stdin
        time.sleep(1)
        write_file(cluster.get_path(0, name), OLD_DATA, "r+b")  # Moves the locks to node 0.
        assert mapping[:] == OLD_DATA
        cluster.control_node(1, "pause")
        try:
            writer.stdin.write(NEW_DATA)
            time.sleep(0.3)
            if IS_CONTROL:
                cluster.control_node(1, "resume")
            writer.kill()
            writer.wait(60)
            expected = os.pread(reader.fileno(), MAX_SIZE, 0)
            loaded, copied = mapping[:], read_with_sendfile(reader.fileno())
        finally:
            cluster.control_node(1, "resume")
    print(f"after the exit of the writer: pread={expected} sendfile={copied} mapping={loaded}")
    cluster.wait_until_healthy()
    if expected != NEW_DATA:
        return None
    return copied != expected or not expected.startswith(loaded)


def main() -> int:
    with ControlledCluster(2) as cluster:
        for index in range(MAX_TRIAL_COUNT):
            if (is_violation := run_trial(cluster, f"file{index}")) is not None:
                return int(is_violation)
    return 0


if __name__ == "__main__":
    exit_with_verdict(main)
