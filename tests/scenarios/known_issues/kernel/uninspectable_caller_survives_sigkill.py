"""A killed caller outside the daemon's PID namespace exits although its call is waiting."""

from fault_cluster import exit_with_verdict
from limits.uninspectable_caller_ignores_sigkill import kill_waiting_reader


def main() -> int:
    exit_status = kill_waiting_reader()[0]
    print(f"exit status during the pause: expected=-9 actual={exit_status}")
    return int(exit_status != -9)


if __name__ == "__main__":
    exit_with_verdict(main)
