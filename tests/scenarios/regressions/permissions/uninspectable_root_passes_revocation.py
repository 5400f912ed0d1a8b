"""After a chown has returned, an uninspectable former owner with UID 0 changes nothing.

That caller has no capability. Its truncate, unlink in a sticky directory, or mkdir starts during
the chown. If it succeeds, the time that it sets must precede the return of the chown. The network's
round trip of 20 ms only widens the race, and so does protocol 1.3, which pushes no new owner.
"""

import ctypes
import multiprocessing
import os
import struct
import time
from collections import Counter
from multiprocessing.connection import Connection

from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file
from pid_namespace import mount_node
from regressions.permissions.uninspectable_root_acts_as_owner import LINUX_CAPABILITY_VERSION_3
from uncommitted_changes import get_error

NEW_OWNER, ROUND_COUNT = 61002, 20
CALLS = {
    "truncate": lambda directory: os.truncate(f"{directory}/file", 0),
    "unlink": lambda directory: os.unlink(f"{directory}/file"),
    "mkdir": lambda directory: os.mkdir(f"{directory}/new"),
}


def serve_calls(connection: Connection) -> None:
    header = ctypes.create_string_buffer(struct.pack("Ii", LINUX_CAPABILITY_VERSION_3, 0))
    assert ctypes.CDLL(None).capset(header, bytes(24)) == 0, "capset failed"
    while message := connection.recv():
        call, directory, delay = message
        time.sleep(delay)
        connection.send(get_error(CALLS[call], directory) == 0)


def main() -> int:
    late_counts: Counter[str] = Counter()
    cluster = Cluster(2, arguments=["--network-rtt", "20ms"])
    with cluster, mount_node(cluster, is_traced=False) as mountpoint:
        run_rollfs("upgrade", "rollback", cluster.get_path(0), "--to", "1.3")
        connection, job_connection = multiprocessing.Pipe()
        job = multiprocessing.Process(target=serve_calls, args=(job_connection,), daemon=True)
        job.start()
        for call in CALLS:
            for index in range(ROUND_COUNT):
                directory = cluster.get_path(0, name := f"{call}{index}")
                os.mkdir(directory, 0o755)
                write_file(f"{directory}/file", b"data")
                os.chmod(f"{directory}/file", 0o600)
                if call == "unlink":
                    os.chown(directory, NEW_OWNER, NEW_OWNER)
                    os.chmod(directory, 0o1777)
                os.stat(f"{mountpoint}/{name}/file")
                connection.send((call, f"{mountpoint}/{name}", index * 0.002))
                owned_path = directory if call == "mkdir" else f"{directory}/file"
                error = get_error(os.chown, owned_path, NEW_OWNER, NEW_OWNER)
                return_time = time.time_ns()
                changed_path = f"{directory}/file" if call == "truncate" else directory
                if connection.recv() and error == 0:
                    late_counts[call] += os.stat(changed_path).st_mtime_ns > return_time
        connection.send(None)
        job.join()
    print(f"late changes in {ROUND_COUNT} rounds of each call: expected=0 actual={late_counts}")
    return int(late_counts.total() > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
