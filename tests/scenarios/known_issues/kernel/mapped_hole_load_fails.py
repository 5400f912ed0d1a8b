"""On a full volume, a load and a sendfile read the hole of a file with a writable mapping."""

from fault_cluster import exit_with_verdict
from limits.mapped_hole_needs_space import read_hole


def main() -> int:
    expected, actual = (0, 0, bytes(1)), read_hole()
    print(f"(exit code of the load, errno of sendfile, read): {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
