"""A plain mount refuses the copy of a mounted volume after a change of its coordinator.

The copy is taken under a freeze. The coordinator is then restarted. --control omits that restart.
"""

import os
import subprocess
import sys

from fault_cluster import BINARY, Cluster, exit_with_verdict, read_file, run_rollfs, write_file

IS_CONTROL = "--control" in sys.argv


def start_service(*arguments: str) -> subprocess.Popen:
    return subprocess.Popen(
        [BINARY, *arguments], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )


def run_test() -> int:
    with Cluster(2) as cluster:
        coordinator = next(
            node
            for node, status in enumerate(cluster.wait_until_healthy())
            if status["is_coordinator"]
        )
        image, mountpoint = f"{cluster.directory}/copy", f"{cluster.directory}/copy-mount"
        os.mkdir(mountpoint)
        write_file(cluster.get_path(0, "file"), b"old")
        run_rollfs("freeze", cluster.get_path(0), "--timeout", "60s")
        subprocess.run(
            ["cp", "-a", "--sparse=always", f"{cluster.directory}/image", image], check=True
        )
        run_rollfs("thaw", cluster.get_path(0))
        if not IS_CONTROL:
            cluster.control_node(coordinator, "stop")
            cluster.control_node(coordinator, "start")
        write_file(cluster.get_path(0, "file"), b"new")
        services = [
            start_service("disk", "serve", image, "--size", cluster.size, "--listen", "127.0.0.1:0")
        ]
        try:
            url = next(
                word
                for line in services[0].stdout
                for word in line.split()
                if word.startswith("tcp://")
            )
            services.append(start_service("mount", url, mountpoint, "--foreground"))
            for last_line in services[1].stdout:
                if last_line == "mounted\n":
                    break
            content = read_file(f"{mountpoint}/file") if last_line == "mounted\n" else None
        finally:
            for service in reversed(services):
                service.terminate()
                service.communicate(timeout=70)
    print(
        "plain mount of the copy: expected a refusal, "
        f"actual {last_line.strip()[-200:]!r}, content={content}"
    )
    return int(content is not None)


if __name__ == "__main__":
    exit_with_verdict(run_test)
