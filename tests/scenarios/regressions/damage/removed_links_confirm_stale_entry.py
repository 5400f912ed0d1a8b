"""An online repair leaves a link for each name of a file that loses links during the repair.

An earlier repair has dropped a bucket of /shots with a link of /final, which was then removed. The
bucket becomes readable again, and the new index is damaged. During the second repair, a job removes
other links of /final. After the repair has finished, every name but /final is removed. --control
changes the times of /final instead of removing its links.
"""

import os
import sys
import threading

from fault_cluster import exit_with_verdict
from regressions.damage.new_links_confirm_stale_entry import check_repair_during_job, remove_link

LINK_COUNT = 200


def create_links(root: str) -> None:
    remove_link(root)
    os.mkdir(f"{root}/job")
    for index in range(LINK_COUNT):
        os.link(f"{root}/final", f"{root}/job/{index}")


def change_file(root: str, stop: threading.Event) -> None:
    for index in range(LINK_COUNT):
        if stop.wait(0.05):
            return
        if "--control" in sys.argv:
            os.utime(f"{root}/final")
        else:
            os.unlink(f"{root}/job/{index}")


if __name__ == "__main__":
    exit_with_verdict(lambda: check_repair_during_job(create_links, change_file))
