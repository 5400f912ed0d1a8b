"""A command fails if it cannot write its output."""

import subprocess

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs, write_file


def main() -> int:
    with Cluster(1, "256M") as cluster, open("/dev/full", "wb") as output:
        root = cluster.get_path(0)
        run_rollfs("snapshot", "create", root, "old")
        write_file(f"{root}/file", b"data")
        run_rollfs("snapshot", "create", root, "new")
        commands = (
            ["--version"],
            ["usage", root],
            ["status", root, "--json"],
            ["snapshot", "list", root],
            ["snapshot", "diff", root, "old", "new"],
        )
        for command in commands:
            run_rollfs(*command)
        actual = [
            command
            for command in commands
            if subprocess.run([BINARY, *command], stdout=output).returncode == 0
        ]
    print(f"commands that succeed with a full output device: expected=[] {actual=}")
    return int(bool(actual))


if __name__ == "__main__":
    exit_with_verdict(main)
