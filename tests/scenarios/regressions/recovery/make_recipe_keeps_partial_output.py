"""The recovery of docs/durability.md makes a repeated `make` produce the right output.

With durability=close, node 1 is killed between the two parts that a rule concatenates. Node 0 runs
the manual's `find` commands and repeats `make`. --control omits the kill.
"""

import subprocess
import sys

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, write_file

MAKEFILE = b"output:\n\t(cat part && echo started >&2 && sleep 5 && cat part) >$@\n"
PART = b"p" * 100000
RECIPE = (
    "find . -type f -readable ! -exec sh -c 'tail -c 1 \"$0\" >/dev/null' {} ';' -print -delete && "
    "find . -type f -newer start -print -delete"
)


def main() -> int:
    with ControlledCluster(3, arguments=["-o", "durability=close"]) as cluster:
        write_file(cluster.get_path(0, "Makefile"), MAKEFILE)
        write_file(cluster.get_path(0, "part"), PART)
        subprocess.run(["touch", "start"], cwd=cluster.get_path(1), check=True)
        job = subprocess.Popen(["make", "-s"], cwd=cluster.get_path(1), stderr=subprocess.PIPE)
        job.stderr.readline()
        if "--control" not in sys.argv:
            cluster.control_node(1, "kill")
        job.communicate()
        subprocess.run(f"{RECIPE} && make -s", shell=True, cwd=cluster.get_path(0), check=True)
        actual = len(read_file(cluster.get_path(2, "output")))
    print(f"size of the output: expected={2 * len(PART)} {actual=}")
    return int(actual != 2 * len(PART))


if __name__ == "__main__":
    exit_with_verdict(main)
