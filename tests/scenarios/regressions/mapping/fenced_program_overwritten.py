"""A program that is overwritten while its node is paused for 8 s gets no page of the new file.

The job must print its own constant or be killed. --control omits the pause, so the overwrite gets
ETXTBSY.
"""

import contextlib
import shutil
import subprocess
import sys
import time

from fault_cluster import (
    Cluster,
    exit_with_verdict,
    read_file,
    write_file,
)

IS_CONTROL = "--control" in sys.argv
SOURCE = r"""
#include <unistd.h>
static const char version[] = VERSION;
int main(void) { char byte; while (read(0, &byte, 1) == 1) write(1, version, 4); }
"""


def run_test() -> int:
    with Cluster(3) as cluster:
        for version in ("old", "new"):
            subprocess.run(
                [
                    "cc",
                    "-w",
                    f'-DVERSION="{version}\\n"',
                    "-xc",
                    "-",
                    "-o",
                    f"{cluster.directory}/{version}",
                ],
                input=SOURCE,
                text=True,
                check=True,
            )
        shutil.copy(f"{cluster.directory}/old", cluster.get_path(0, "program"))
        job = subprocess.Popen(
            [cluster.get_path(1, "program")],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
        )
        job.stdin.write(b"x")
        assert job.stdout.readline() == b"old\n", "the program did not start"
        if not IS_CONTROL:
            cluster.control_node(1, "pause")
            time.sleep(8)
        with contextlib.suppress(OSError):
            write_file(cluster.get_path(0, "program"), read_file(f"{cluster.directory}/new"))
        cluster.control_node(1, "resume")
        time.sleep(2)
        cluster.wait_until_healthy()
        output = job.communicate(b"x", timeout=60)[0]
    print(
        "output of the running program: expected b'old\\n' or a signal, "
        f"actual {output}, status {job.returncode}"
    )
    return int(output != b"old\n" and job.returncode >= 0)


if __name__ == "__main__":
    exit_with_verdict(run_test)
