"""The mount continues if the old daemon of a live upgrade dies just before or after the commit.

A wrapper relays the handover socket. It kills the old daemon instead of passing on the last
acceptance, and in a second upgrade instead of passing on the commit message. The first death causes
a restart. After the second, the new daemon continues the same incarnation.
"""

import os

from fault_cluster import BINARY, Cluster, exit_with_verdict, read_file, run_rollfs, write_file

ACCEPTANCE_TYPE, COMMIT_TYPE = 6, 8
WRAPPER = """#!/usr/bin/env python3
import os, select, signal, socket, sys
old_daemon_id, old_daemon = os.getppid(), socket.socket(fileno=3)
new_daemon, inherited_end = socket.socketpair()
if os.fork():
    inherited_end.setblocking(os.get_blocking(3))
    os.dup2(inherited_end.fileno(), 3)
    os.execv({binary!r}, [{binary!r}, *sys.argv[1:]])
count = 0
while True:
    source = select.select([old_daemon, new_daemon], [], [])[0][0]
    data, descriptors, _, _ = socket.recv_fds(source, 65536, 253)
    count += data.startswith(b"RFHO" + bytes([{message_type}, 0, 0, 0]))
    if not data or count == {message_count}:
        break
    socket.send_fds(new_daemon if source is old_daemon else old_daemon, [data], descriptors)
    for descriptor in descriptors:
        os.close(descriptor)
if os.path.exists(f"/proc/{{old_daemon_id}}"):
    os.kill(old_daemon_id, signal.SIGKILL)
"""


def upgrade_and_kill(cluster: Cluster, message_type: int, message_count: int) -> tuple[bool, bytes]:
    """Returns whether the incarnation has continued, and the content of a file."""
    wrapper = f"{cluster.directory}/wrapper-{message_type}"
    source = WRAPPER.format(binary=BINARY, message_type=message_type, message_count=message_count)
    write_file(wrapper, source.encode())
    os.chmod(wrapper, 0o700)
    incarnation = cluster.wait_until_healthy()[1]["incarnation"]
    run_rollfs("upgrade", "node", cluster.get_path(1), "--binary", wrapper, check=False)
    content = read_file(cluster.get_path(1, "frame"))
    return cluster.wait_until_healthy()[1]["incarnation"] == incarnation, content


def main() -> int:
    with Cluster(2) as cluster:
        write_file(cluster.get_path(1, "frame"), b"pixels")
        actual = [
            upgrade_and_kill(cluster, ACCEPTANCE_TYPE, 2),
            upgrade_and_kill(cluster, COMMIT_TYPE, 1),
        ]
    expected = [(False, b"pixels"), (True, b"pixels")]
    print(f"same incarnation, content: expected={expected} actual={actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
