"""On a fenced node, a running program never gets the pages of a file that has overwritten it.

It survives changes that keep the data. Both hold across a live upgrade and a crash of the daemon.
"""

import contextlib
import os
import shutil
import subprocess
from collections.abc import Callable, Iterator

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs
from regressions.mapping.fenced_program_overwritten import SOURCE


def query_version(job: subprocess.Popen[bytes]) -> bytes:
    with contextlib.suppress(BrokenPipeError):
        job.stdin.write(b"x")
    return job.stdout.readline()


@contextlib.contextmanager
def fence_node(cluster: Cluster) -> Iterator[None]:
    """Node 1 is evicted before a call of the body gets one of its locks, and rejoins afterward."""
    cluster.control_node(1, "pause")
    yield
    cluster.control_node(1, "resume")
    cluster.wait_until_healthy()


def run_job(cluster: Cluster, restart_daemon: Callable[[], object]) -> list[bytes]:
    remote_path, path = cluster.get_path(0, "program"), cluster.get_path(1, "program")
    shutil.copy2(f"{cluster.directory}/old", remote_path)
    job = subprocess.Popen([path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    versions = [query_version(job)]
    os.chmod(remote_path, 0o700)
    shutil.copystat(f"{cluster.directory}/new", remote_path)
    versions.append(query_version(job))
    restart_daemon()
    versions.append(query_version(job))
    with fence_node(cluster):
        shutil.copy2(f"{cluster.directory}/new", remote_path)
    restart_daemon()
    versions.append(query_version(job))
    job.kill()
    job.wait()
    return [*versions, subprocess.run([path], input=b"x", capture_output=True).stdout]


def main() -> int:
    expected = [b"old\n", b"old\n", b"old\n", b"", b"new\n"]
    with Cluster(2) as cluster:
        root = cluster.get_path(1)
        for version in ("old", "new"):
            command = ["cc", "-w", f'-DVERSION="{version}\\n"', "-xc", "-", "-o", version]
            subprocess.run(command, input=SOURCE, text=True, check=True, cwd=cluster.directory)
        results = [
            run_job(cluster, lambda: None),
            run_job(cluster, lambda: run_rollfs("upgrade", "node", root, "--binary", BINARY)),
            run_job(cluster, lambda: cluster.control_node(1, "crash")),
        ]
    print(f"outputs: expected {expected} for each job, actual {results}")
    return int(any(result != expected for result in results))


if __name__ == "__main__":
    exit_with_verdict(main)
