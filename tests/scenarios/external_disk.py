"""A cluster on a disk server of its own, for options that `rollfs cluster up` lacks."""

import contextlib
import subprocess
import tempfile
from collections.abc import Iterator

from fault_cluster import BINARY, Cluster, run_rollfs


class ExternalDiskCluster(Cluster):
    def __enter__(self) -> "ExternalDiskCluster":
        run_rollfs("cluster", "up", self.directory, "--nodes", self.node_count, *self.arguments)
        return self


@contextlib.contextmanager
def serve_disk(*options: str) -> Iterator[str]:
    """Yields the URL of `rollfs disk serve` with `options`."""
    with tempfile.TemporaryDirectory() as directory:
        server = subprocess.Popen(
            [BINARY, "disk", "serve", f"{directory}/image", "--listen", "127.0.0.1:0", *options],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        try:
            assert server.stdout
            yield server.stdout.readline().split()[2]
        finally:
            server.terminate()
            server.wait()
