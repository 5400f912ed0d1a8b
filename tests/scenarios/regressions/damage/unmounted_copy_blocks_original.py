"""A repaired copy of an unmounted volume, with its reservations, does not block the original."""

from fault_cluster import exit_with_verdict
from regressions.damage.reserved_copy_blocks_original import run_scenario

if __name__ == "__main__":
    exit_with_verdict(lambda: run_scenario(is_copied_while_unmounted=True))
