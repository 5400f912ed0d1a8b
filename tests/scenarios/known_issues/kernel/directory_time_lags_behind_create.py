"""An O_RDWR create among scratch files shows in its directory's time once it has returned."""

from fault_cluster import exit_with_verdict
from limits.persistent_create_time_lags import count_stale_results


def main() -> int:
    stale_count = count_stale_results(checks_before_close=True)
    print(f"old times on another node: expected=0 actual={stale_count}")
    return int(stale_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
