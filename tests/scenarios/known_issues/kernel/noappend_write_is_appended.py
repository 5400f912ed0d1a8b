"""An uninspectable RWF_NOAPPEND write goes to its offset, also beside another node's appends."""

from fault_cluster import exit_with_verdict
from limits.noappend_at_old_size import write_beside_appends


def main() -> int:
    offsets, data = write_beside_appends()
    moved_count = sum(not data.startswith(record, offset) for record, offset in offsets.items())
    print(f"of {len(offsets)} records, not at their offsets: expected=0 actual={moved_count}")
    return int(moved_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
