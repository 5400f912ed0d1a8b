"""After an append has returned EIO and the node has rejoined, the next write succeeds."""

from fault_cluster import exit_with_verdict
from limits.write_after_failed_append import run_cases


def main() -> int:
    failed_cases = [case for case, error_codes in run_cases().items() if any(error_codes[1:])]
    print(f"cases with a failed later write: expected=[] actual={failed_cases}")
    return int(bool(failed_cases))


if __name__ == "__main__":
    exit_with_verdict(main)
