"""A write succeeds from a valid buffer that the kernel cannot pin, as in `perf record`."""

from fault_cluster import exit_with_verdict
from limits.write_from_unpinnable_memory import write_unpinnable_memory


def main() -> int:
    error_code = write_unpinnable_memory()[0]
    print(f"errno: expected=0 actual={error_code}")
    return int(error_code != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
