"""With `-o export,durability=close`, a returned rename and truncation must survive a crash.

--control omits `durability=close` and the obsolete `writeback`.
"""

import os
import signal
import sys

from fault_cluster import Cluster, exit_with_verdict, write_file

IS_CONTROL = "--control" in sys.argv


def run_test() -> int:
    options = "export" if IS_CONTROL else "export,writeback,durability=close"
    with Cluster(2, arguments=["-o", options, "--disk-latency", "20ms"]) as cluster:
        for name in ("source", "truncated"):
            write_file(cluster.get_path(1, name), b"data")
        process_group = os.getpgid(cluster.wait_until_healthy()[1]["pid"])
        os.rename(cluster.get_path(1, "source"), cluster.get_path(1, "intermediate"))
        os.rename(cluster.get_path(1, "intermediate"), cluster.get_path(1, "target"))
        os.truncate(cluster.get_path(1, "truncated"), 0)
        os.killpg(process_group, signal.SIGKILL)
        names = sorted(os.listdir(cluster.get_path(0)))
        actual = (names, os.stat(cluster.get_path(0, "truncated")).st_size)
    expected = (["target", "truncated"], 0)
    print(f"names and size: expected {expected}, actual {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(run_test)
