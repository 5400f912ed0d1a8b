"""Release 1.3.1 upgrades live to this binary under load, runs beside it, and goes back.

The nodes start on ROLLFS_1_3_1_BINARY. The farm workload and one job per node run throughout. A job
appends to a shared log, counts under a file lock, and verifies an unlinked file and a mapping. No
call may fail, and no node may be evicted. Then a node of each release replays the log of the other.
"""

import contextlib
import fcntl
import json
import mmap
import multiprocessing
import os
import signal
import subprocess
import time
from multiprocessing.sharedctypes import Synchronized
from multiprocessing.synchronize import Event

from fault_cluster import BINARY, Cluster, exit_with_verdict, read_file, run_rollfs, write_file
from releases import PREVIOUS_BINARY

NODE_COUNT, MIXED_DURATION, PROGRESS_TIMEOUT = 3, 1, 60


def make_record(node: int, index: int) -> bytes:
    return b"%d %09d\n" % (node, index)


def run_job(directory: str, node: int, stop: Event, round_count: Synchronized) -> None:
    log = os.open(f"{directory}/log", os.O_WRONLY | os.O_APPEND)
    counter = os.open(f"{directory}/counter", os.O_RDWR)
    orphan = os.open(f"{directory}/orphan-{node}", os.O_RDWR | os.O_CREAT)
    os.unlink(f"{directory}/orphan-{node}")
    write_file(f"{directory}/mapped-{node}", bytes(mmap.PAGESIZE))
    mapping = mmap.mmap(os.open(f"{directory}/mapped-{node}", os.O_RDWR), mmap.PAGESIZE)
    previous = b""
    while not stop.is_set():
        record = make_record(node, round_count.value)
        assert os.write(log, record) == len(record)
        fcntl.flock(counter, fcntl.LOCK_EX)
        os.pwrite(counter, b"%09d" % (int(os.pread(counter, 9, 0)) + 1), 0)
        fcntl.flock(counter, fcntl.LOCK_UN)
        assert os.pread(orphan, len(record), 0) == mapping[: len(previous)] == previous
        os.pwrite(orphan, record, 0)
        mapping[: len(record)] = previous = record
        round_count.value += 1
    mapping.flush()


def change_binary(cluster: Cluster, node: int, binary: str, counts: list[Synchronized]) -> None:
    """Returns once each job has finished two more rounds."""
    run_rollfs("upgrade", "node", cluster.get_path(node), "--binary", binary)
    assert os.path.samefile(f"/proc/{cluster.wait_until_healthy()[node]['pid']}/exe", binary)
    targets = [count.value + 2 for count in counts]
    time.sleep(MIXED_DURATION)
    deadline = time.monotonic() + PROGRESS_TIMEOUT
    while any(count.value < target for count, target in zip(counts, targets, strict=True)):
        assert time.monotonic() < deadline, f"a job has stopped after the change of node {node}"
        time.sleep(0.05)


def list_incarnations(cluster: Cluster) -> list[int]:
    return [member["incarnation"] for member in cluster.wait_until_healthy()[0]["members"]]


def check_files(cluster: Cluster, node: int, counts: list[int]) -> bool:
    records = read_file(cluster.get_path(node, "log")).splitlines(keepends=True)
    return int(read_file(cluster.get_path(node, "counter"))) == sum(counts) == len(records) and all(
        [record for record in records if record.startswith(b"%d " % writer)]
        == [make_record(writer, index) for index in range(count)]
        and read_file(cluster.get_path(node, f"mapped-{writer}")).startswith(
            make_record(writer, count - 1)
        )
        for writer, count in enumerate(counts)
    )


def check_replay(cluster: Cluster, victim: int, replayer: int, binary: str) -> bool:
    write_file(cluster.get_path(victim, f"last-{victim}"), b"durable")
    cluster.control_node(victim, "kill")
    content = read_file(cluster.get_path(replayer, f"last-{victim}"))
    cluster.control_node(victim, "start", "--binary", binary)
    cluster.wait_until_healthy()
    return content == b"durable"


def main() -> int:
    with Cluster(NODE_COUNT, "64G", ["--binary", PREVIOUS_BINARY]) as cluster:
        os.mkdir(cluster.get_path(0, "farm"))
        write_file(cluster.get_path(0, "log"), b"")
        write_file(cluster.get_path(0, "counter"), b"%09d" % 0)
        run_rollfs("quota", "set", cluster.get_path(0), "--user", os.getuid(), "--capacity", "32G")
        incarnations = list_incarnations(cluster)
        stop = multiprocessing.Event()
        counts = [multiprocessing.Value("q", 0) for _ in range(NODE_COUNT)]
        jobs = [
            multiprocessing.Process(
                target=run_job, args=(cluster.get_path(node), node, stop, counts[node]), daemon=True
            )
            for node in range(NODE_COUNT)
        ]
        mounts = ",".join(cluster.get_path(node, "farm") for node in range(NODE_COUNT))
        options = ["--mounts", mounts, "--scale", "0.002", "--rate", str(50 * NODE_COUNT)]
        with contextlib.ExitStack() as stack:
            farm = subprocess.Popen([BINARY, "bench", "farm", *options], stdout=subprocess.DEVNULL)
            stack.callback(farm.kill)
            stack.callback(stop.set)
            for job in jobs:
                job.start()
            for binary in (BINARY, PREVIOUS_BINARY):
                for node in range(NODE_COUNT):
                    change_binary(cluster, node, binary, counts)
            change_binary(cluster, 0, BINARY, counts)
            stop.set()
            farm.send_signal(signal.SIGUSR1)
            farm.wait(200)
            for job in jobs:
                job.join(PROGRESS_TIMEOUT)
        totals = [count.value for count in counts]
        checks = {
            "farm": farm.returncode == 0,
            "jobs": all(job.exitcode == 0 for job in jobs),
            "incarnations": list_incarnations(cluster) == incarnations,
            "files": all(check_files(cluster, node, totals) for node in range(NODE_COUNT)),
            "quotas": run_rollfs("quota", "check", cluster.get_path(0), check=False).returncode
            == 0,
            "replay by 1.3.1": check_replay(cluster, 0, 1, BINARY),
        }
        run_rollfs("upgrade", "node", cluster.get_path(1), "--binary", BINARY)
        checks["replay of 1.3.1"] = check_replay(cluster, 2, 0, PREVIOUS_BINARY)
    checks["fsck"] = json.loads(cluster.fsck_result.stdout)["problem_count"] == 0
    failures = [name for name, is_right in checks.items() if not is_right]
    print(f"failed checks after {totals} rounds: expected=[] actual={failures}")
    return int(bool(failures))


if __name__ == "__main__":
    exit_with_verdict(main)
