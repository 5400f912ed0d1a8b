"""A mount under soft limits of 4 GiB for file size and address space survives a daemon crash."""

import subprocess

from fault_cluster import BINARY, MIB, Cluster, exit_with_verdict, read_file, write_file


def run_scenario() -> int:
    with Cluster(2) as cluster:
        write_file(cluster.get_path(0, "file"), b"data")
        cluster.control_node(1, "stop")
        limits = [f"--fsize={4096 * MIB}:", f"--as={4096 * MIB}:"]
        subprocess.run(
            ["prlimit", *limits, BINARY, "cluster", "node", cluster.directory, "1", "start"],
            timeout=100,
        )
        cluster.control_node(1, "crash", check=False)
        try:
            actual = read_file(cluster.get_path(1, "file")).decode()
        except OSError as error:
            actual = str(error)
    print(f"read after the crash: expected 'data', actual {actual!r}")
    return int(actual != "data")


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
