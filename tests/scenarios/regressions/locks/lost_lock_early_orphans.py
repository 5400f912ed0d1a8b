"""An orphan cannot change the volume after its ancestor has lost a file lock.

No orphan has a descriptor of the lock file, and their parents exit before the loss is noticed:
before a live upgrade, and while a stopped daemon, which is then killed, reads no event. The orphan
of an unrelated process keeps its access.
"""

import os
import signal
import subprocess
import sys

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs, write_file

ANCESTOR_SOURCE = """
import errno, fcntl, os, sys
lock = os.open(f"{sys.argv[1]}/{sys.argv[2]}", os.O_RDONLY)
if sys.argv[2] == "lock":
    fcntl.flock(lock, fcntl.LOCK_EX)
if os.fork() != 0:
    sys.exit(os.wait()[1])
os.close(lock)
start_reader, start_writer = os.pipe()
while (name := input()) != "start":
    if os.fork() == 0:
        os.close(start_writer)
        if os.fork() == 0:
            os.setsid()
            os.read(start_reader, 1)
            try:
                os.mkdir(f"{sys.argv[1]}/{name}")
                result = "success"
            except OSError as error:
                result = errno.errorcode[error.errno]
            os.write(1, f"{name} {result}\\n".encode())
        os._exit(0)
    os.wait()
    print("ready", flush=True)
os.close(start_writer)
sys.stdin.read()
"""


def start_ancestor(directory: str, file_name: str) -> subprocess.Popen[str]:
    write_file(f"{directory}/{file_name}", b"")
    command = [sys.executable, "-c", ANCESTOR_SOURCE, directory, file_name]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def start_orphan(ancestor: subprocess.Popen[str], name: str) -> None:
    print(name, file=ancestor.stdin, flush=True)
    assert ancestor.stdout.readline() == "ready\n", f"orphan {name} did not start"


def run_orphans(ancestor: subprocess.Popen[str], count: int) -> dict[str, str]:
    print("start", file=ancestor.stdin, flush=True)
    results = dict(ancestor.stdout.readline().split() for _ in range(count))
    ancestor.stdin.close()
    ancestor.wait()
    return results


def main() -> int:
    with Cluster(2, arguments=("-o", "hard")) as cluster:
        directory = cluster.get_path(1)
        holder, bystander = start_ancestor(directory, "lock"), start_ancestor(directory, "other")
        start_orphan(holder, "before_upgrade")
        run_rollfs("upgrade", "node", directory, "--binary", BINARY)
        start_orphan(holder, "after_upgrade")
        daemon_id = cluster.wait_until_healthy()[1]["pid"]
        os.kill(daemon_id, signal.SIGSTOP)
        start_orphan(holder, "without_daemon")
        start_orphan(bystander, "unrelated")
        os.kill(daemon_id, signal.SIGKILL)
        cluster.wait_until_healthy()
        results = run_orphans(holder, 3) | run_orphans(bystander, 1)
    expected = dict.fromkeys(results, "EIO") | {"unrelated": "success"}
    print(f"mkdir by the orphans: expected {expected}, actual {results}")
    return int(results != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
