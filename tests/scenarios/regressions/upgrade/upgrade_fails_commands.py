"""A short command on a mount succeeds, also if its daemon is upgraded live meanwhile."""

import collections
import threading
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs

UPGRADE_COUNT = 40


def repeat_command(arguments: tuple[str, ...], stop: threading.Event) -> collections.Counter[str]:
    errors: collections.Counter[str] = collections.Counter()
    while not stop.wait(0.01):
        if (result := run_rollfs(*arguments, check=False)).returncode != 0:
            errors[f"{arguments[0]}: {result.stderr.split(': ', 2)[-1].strip()}"] += 1
    return errors


def main() -> int:
    with Cluster(2) as cluster, ThreadPoolExecutor() as pool:
        root, stop = cluster.get_path(0), threading.Event()
        commands = [
            ("quota", "get", root, "--user", "0"),
            ("snapshot", "list", root),
            ("scrub", "status", root),
            ("grow", root),
        ]
        futures = [pool.submit(repeat_command, command, stop) for command in commands]
        try:
            for _ in range(UPGRADE_COUNT):
                run_rollfs("upgrade", "node", root, "--binary", BINARY)
        finally:
            stop.set()
        errors = sum((future.result() for future in futures), collections.Counter())
    print(f"errors of the commands: expected none, actual={dict(errors)}")
    return int(bool(errors))


if __name__ == "__main__":
    exit_with_verdict(main)
