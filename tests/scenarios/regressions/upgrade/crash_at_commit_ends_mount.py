"""The mount continues if the new daemon of a live upgrade dies right after the commit.

A wrapper relays the handover socket unchanged, and kills the new daemon when the old one commits.
--control kills the new daemon 3 s after the commit instead.
"""

import os
import re
import sys
import time

from fault_cluster import BINARY, Cluster, exit_with_verdict, read_file, run_rollfs, write_file

IS_CONTROL = "--control" in sys.argv
WRAPPER = f"""#!{sys.executable}
import os, select, signal, socket, sys, time
daemon_id = os.getpid()
predecessor = socket.socket(fileno=3)
successor, successor_end = socket.socketpair()
if os.fork():
    successor_end.setblocking(os.get_blocking(3))
    os.dup2(successor_end.fileno(), 3)
    os.execv({BINARY!r}, [{BINARY!r}, *sys.argv[1:]])
while True:
    source = select.select([predecessor, successor], [], [])[0][0]
    data, descriptors, _, _ = socket.recv_fds(source, 65536, 253)
    is_commit = data.startswith(b"RFHO" + bytes([8, 0, 0, 0]))
    if data and (not is_commit or {IS_CONTROL}):
        socket.send_fds(successor if source is predecessor else predecessor, [data], descriptors)
    for descriptor in descriptors:
        os.close(descriptor)
    if is_commit:
        time.sleep({3 if IS_CONTROL else 0})
        os.kill(daemon_id, signal.SIGKILL)
    if is_commit or not data:
        break
"""


def run_scenario() -> int:
    with Cluster(2) as cluster:
        write_file(cluster.get_path(1, "frame"), b"pixels")
        wrapper = f"{cluster.directory}/wrapper"
        write_file(wrapper, WRAPPER.encode())
        os.chmod(wrapper, 0o700)
        result = run_rollfs(
            "upgrade", "node", cluster.get_path(1), "--binary", wrapper, check=False
        )
        print(result.stdout + result.stderr, end="")
        assert "keeps serving" not in result.stderr, "the upgrade did not reach its commit"
        time.sleep(5)
        try:
            actual = read_file(cluster.get_path(1, "frame")).decode()
        except OSError as error:
            actual = error.strerror
        log = read_file(f"{cluster.directory}/logs/node-1.log").decode()
        print(*re.findall("error: .*", log), sep="\n")
    print(f"expected 'pixels', actual {actual!r}")
    return 0 if actual == "pixels" else 1


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
