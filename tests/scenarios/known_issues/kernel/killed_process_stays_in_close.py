"""A killed process exits although it is in close and its daemon is stopped."""

from fault_cluster import exit_with_verdict
from limits.close_blocks_on_paused_node import kill_closing_job


def main() -> int:
    is_alive = kill_closing_job()[0]
    print(f"alive during the pause: expected=False actual={is_alive}")
    return int(is_alive)


if __name__ == "__main__":
    exit_with_verdict(main)
