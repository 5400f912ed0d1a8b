"""After a kill with `durability=close`, the steps of docs/durability.md restore each output.

Node 1 dies with a partial output of each tool open, and node 0 repeats the jobs.
"""

import contextlib
import errno
import os
import subprocess

from fault_cluster import KIB, ControlledCluster, exit_with_verdict, read_file, write_file
from uncommitted_changes import get_error

DATA = os.urandom(256 * KIB)
REMOVAL = (
    "find . -type f -readable ! -exec sh -c 'tail -c 1 \"$0\" >/dev/null' {} ';' -print -delete"
)
JOBS = {
    "cp": "cp ../input/frame .",
    "tar": "tar -cC ../input frame | tar -x",
    "rsync": "rsync -a ../input/frame .",
    "make": f"{REMOVAL} && make -f ../input/Makefile",
}


def main() -> int:
    with ControlledCluster(2, arguments=["-o", "durability=close"]) as cluster:
        for name in ("input", *JOBS):
            os.mkdir(cluster.get_path(0, name))
            write_file(cluster.get_path(0, f"{name}/intact"), DATA)
        write_file(cluster.get_path(0, "input/frame"), DATA)
        write_file(cluster.get_path(0, "input/Makefile"), b"frame: ../input/frame\n\tcp $< $@\n")
        paths = [cluster.get_path(1, f"{name}/frame") for name in JOBS]
        descriptors = [os.open(path, os.O_WRONLY | os.O_CREAT) for path in paths]
        for descriptor in descriptors * 3:
            os.write(descriptor, DATA[: 4 * KIB])
        cluster.control_node(1, "kill")
        for descriptor in descriptors:
            with contextlib.suppress(OSError):
                os.close(descriptor)
        actual = {}
        for name, command in JOBS.items():
            directory = cluster.get_path(0, name)
            if get_error(read_file, f"{directory}/frame") != errno.EIO:
                return 2
            subprocess.run(command, shell=True, cwd=directory, check=False)
            actual[name] = all(
                get_error(read_file, path) == 0 and read_file(path) == DATA
                for path in (f"{directory}/frame", f"{directory}/intact")
            )
    print(f"complete outputs: expected=all actual={actual}")
    return int(not all(actual.values()))


if __name__ == "__main__":
    exit_with_verdict(main)
