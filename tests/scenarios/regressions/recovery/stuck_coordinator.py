"""A coordinator whose large disk transfers hang is deposed, so that failures are recovered.

A proxy on the coordinator's disk path acts as an MTU mismatch: a connection hangs at its first
transfer above 1,460 bytes. The heartbeat of 512 bytes still passes. Another node is then killed,
and a third reads its file. In the control, the proxy blocks transfers of every size.
"""

import contextlib
import os
import re
import signal
import socket
import subprocess
import sys
import threading
import time

from fault_cluster import (
    BINARY,
    KIB,
    Cluster,
    exit_with_verdict,
    get_time,
    read_file,
    run_rollfs,
    write_file,
)

NODE_COUNT, READ_TIMEOUT = 10, 90  # Above 8 sectors, the heartbeats are read on the bulk lane.
MAX_SEGMENT_SIZE = 0 if "--control" in sys.argv else 1460
is_faulty = threading.Event()


def forward_bytes(source: socket.socket, destination: socket.socket) -> None:
    is_blocked = False
    with contextlib.suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(64 * KIB):
            is_blocked |= is_faulty.is_set() and len(data) > MAX_SEGMENT_SIZE
            if not is_blocked:
                destination.sendall(data)
        destination.shutdown(socket.SHUT_RDWR)


def run_proxy(listener: socket.socket, disk_port: int) -> None:
    while True:
        with contextlib.suppress(OSError):
            sockets = (listener.accept()[0], socket.create_connection(("127.0.0.1", disk_port)))
            for pair in (sockets, sockets[::-1]):
                threading.Thread(target=forward_bytes, args=pair, daemon=True).start()


def mount_through_proxy(cluster: Cluster) -> subprocess.Popen:
    log = read_file(f"{cluster.directory}/logs/disk.log").decode()
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(
        target=run_proxy, daemon=True, args=(listener, int(re.search(r"tcp://\S+:(\d+)", log)[1]))
    ).start()
    os.mkdir(cluster.get_path(NODE_COUNT))
    return subprocess.Popen(
        [
            BINARY,
            "mount",
            f"tcp://127.0.0.1:{listener.getsockname()[1]}",
            cluster.get_path(NODE_COUNT),
            "--foreground",
            "-o",
            "name=proxied",
        ],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        start_new_session=True,
    )


def run_scenario(cluster: Cluster) -> int:
    statuses = cluster.wait_until_healthy()
    first = next(node for node in range(NODE_COUNT) if statuses[node]["is_coordinator"])
    mount = mount_through_proxy(cluster)
    try:
        mount.stdout.readline()
        time.sleep(2)
        cluster.control_node(first, "stop")  # The member with the highest slot succeeds it.
        cluster.control_node(first, "start")
        if not cluster.get_status(NODE_COUNT)["is_coordinator"]:
            raise RuntimeError("the proxied node is not the coordinator")
        write_file(cluster.get_path(0, "frame"), b"fsynced")
        time.sleep(3)
        is_faulty.set()
        time.sleep(1)
        cluster.control_node(0, "kill")
        start_time = get_time()
        result = subprocess.run(
            ["timeout", "-s", "KILL", str(READ_TIMEOUT), "cat", cluster.get_path(1, "frame")],
            capture_output=True,
        )
        duration = get_time() - start_time
        if not result.stdout:
            eviction = run_rollfs("node", "evict", cluster.get_path(1), "proxied", check=False)
            print(f"node evict exited with {eviction.returncode}: {eviction.stderr.strip()}")
        return result.stdout, duration
    finally:
        os.killpg(mount.pid, signal.SIGKILL)
        subprocess.run(["umount", "--force", "--lazy", cluster.get_path(NODE_COUNT)], timeout=30)


def main() -> int:
    try:
        with Cluster(NODE_COUNT, "4G") as cluster:
            content, duration = run_scenario(cluster)
    except Exception as error:
        print(f"set-up failed: {error!r}")
        return 2
    print(
        f"read of the killed node's file: expected b'fsynced' within {READ_TIMEOUT} s, "
        f"actual {content!r} after {duration:.0f} s"
    )
    return int(content != b"fsynced")


if __name__ == "__main__":
    exit_with_verdict(main)
