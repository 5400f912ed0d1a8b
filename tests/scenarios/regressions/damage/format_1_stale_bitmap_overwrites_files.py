"""On disk format 1, new files spare the old ones after lost writes of the bitmaps."""

from fault_cluster import exit_with_verdict
from regressions.damage.stale_bitmap_overwrites_files import run_scenario

if __name__ == "__main__":
    exit_with_verdict(lambda: run_scenario(disk_format=1))
