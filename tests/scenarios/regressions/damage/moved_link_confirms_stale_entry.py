"""An online repair leaves a link for each name of a file whose links move during the repair.

An earlier repair has dropped a bucket of /shots with a link of /final, which was then moved. The
bucket becomes readable again, and the new index is damaged. During the second repair, a job moves
other links of /final to another directory. The file has never lost a link. After the repair has
finished, every name but /final is removed. --control changes the times of /final instead.
"""

import os
import sys
import threading

from fault_cluster import exit_with_verdict
from regressions.damage.new_links_confirm_stale_entry import check_repair_during_job

LINK_COUNT, DIRECTORY_COUNT = 400, 100


def create_links(root: str) -> None:
    for index in range(DIRECTORY_COUNT):
        os.mkdir(f"{root}/job{index}")
    (name,) = os.listdir(f"{root}/shots")
    os.rename(f"{root}/shots/{name}", f"{root}/asset")
    for index in range(LINK_COUNT):
        os.link(f"{root}/final", f"{root}/job0/{index}")


def change_file(root: str, stop: threading.Event) -> None:
    for index in range(LINK_COUNT):
        if stop.wait(0.02):
            return
        if "--control" in sys.argv:
            os.utime(f"{root}/final")
        else:  # The count lists the newest directories first.
            os.rename(f"{root}/job0/{index}", f"{root}/job{DIRECTORY_COUNT - 1}/{index}")


if __name__ == "__main__":
    exit_with_verdict(lambda: check_repair_during_job(create_links, change_file))
