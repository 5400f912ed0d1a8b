"""A mapping on a node whose processes are stopped shows no data from before another's fsync."""

from fault_cluster import exit_with_verdict
from limits.stopped_node_stale_mapping import load_across_eviction


def main() -> int:
    actual = load_across_eviction()[0]
    print(f"load before the rejoin: expected=b'new' {actual=}")
    return int(actual != b"new")


if __name__ == "__main__":
    exit_with_verdict(main)
