"""The case of slot_table_overflow_crash.py on disk format 2."""

from fault_cluster import exit_with_verdict
from regressions.space.slot_table_overflow_crash import run_test

if __name__ == "__main__":
    exit_with_verdict(lambda: run_test(disk_format=2))
