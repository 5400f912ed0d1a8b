"""A read on a healthy node returns within 30 s if a disk pause of 20 s starts 12 s after the
isolation of the node that has the file's lock.

--control omits the disk pause.
"""

from fault_cluster import exit_with_verdict
from known_issues.stall_across_disk_pause import main

if __name__ == "__main__":
    exit_with_verdict(lambda: main(pause_start=12, pause_duration=20))
