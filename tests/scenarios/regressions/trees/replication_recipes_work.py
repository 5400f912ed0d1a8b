"""The recipes of docs/replication.md replicate, fail over after a cut connection, and fail back."""

import os
import re
import subprocess
import time
from pathlib import Path

from fault_cluster import BINARY, MIB, Cluster, read_file, write_file
from snapshot_transfer import list_snapshots
from tree_comparison import assert_same_tree, create_varied_tree, describe_tree

MANUAL_PATH = Path(__file__).parents[4] / "docs/replication.md"
# Runs the command on this machine. CUT_SIZE ends the input of a receiver early.
SSH_FUNCTION = """ssh() {
    shift
    if [ "$CUT_SIZE" ] && [ "$3" = receive ]; then head -c "$CUT_SIZE" | "$@"; else "$@"; fi
}
"""


def run_recipe(heading: str, primary: str, standby: str, cut_size: str = "") -> int:
    time.sleep(1)  # The names of the snapshots have a resolution of 1 s.
    section = MANUAL_PATH.read_text().split(f"\n## {heading}\n")[1]
    script = re.findall(r"```sh\n(.*?)```", section, re.DOTALL)[0]
    for old, new in (("rollfs ", f"{BINARY} "), ("/mnt/farm", primary), ("/mnt/standby", standby)):
        script = script.replace(old, new)
    environment = os.environ | {"CUT_SIZE": cut_size}
    return subprocess.run(["sh", "-c", SSH_FUNCTION + script], env=environment).returncode


def main() -> None:
    with Cluster(1, arguments=["--acl"]) as first, Cluster(1, arguments=["--acl"]) as second:
        sites = primary, standby = first.get_path(0), second.get_path(0)
        create_varied_tree(f"{primary}/shows/alpha")
        for name in ("first", "second"):
            write_file(f"{primary}/shows/{name}", b"frame")
            assert run_recipe("Hourly replication", *sites) == 0
            assert_same_tree(f"{primary}/shows", f"{standby}/shows")
        replicated = describe_tree(f"{primary}/shows")

        os.rename(f"{primary}/shows/alpha", f"{primary}/shows/renamed")
        os.unlink(f"{primary}/shows/first")
        write_file(f"{primary}/shows/unreplicated", unreplicated := os.urandom(4 * MIB))
        assert run_recipe("Hourly replication", *sites, cut_size=str(2 * MIB)) == 1
        assert describe_tree(f"{standby}/shows") != replicated
        assert run_recipe("Failover", *sites) == 0
        assert describe_tree(f"{standby}/shows") == replicated

        write_file(f"{standby}/shows/alpha/plain", b"rendered at the standby site", "ab")
        assert run_recipe("Failback", *sites) == 0
        assert_same_tree(f"{standby}/shows", f"{primary}/shows")
        assert read_file(f"{primary}/.snapshots/before-failback/shows/unreplicated") == unreplicated

        write_file(f"{primary}/shows/third", b"frame")
        assert run_recipe("Hourly replication", *sites) == 0
        assert_same_tree(f"{primary}/shows", f"{standby}/shows")
        assert list_snapshots(primary) == ["before-failback", *list_snapshots(standby)]
        assert len(list_snapshots(standby)) == 1


if __name__ == "__main__":
    main()
