"""An uninspectable pwrite beside another node's extension succeeds, since it gets no signal."""

from fault_cluster import exit_with_verdict
from limits.ambiguous_write_gives_eintr import write_alternately


def main() -> int:
    is_intact, errors = write_alternately()
    print(f"{is_intact=}; errors by node: expected none, actual {errors}")
    return int(not is_intact or any(errors))


if __name__ == "__main__":
    exit_with_verdict(main)
