"""A mapped hole with lost stores shows no zeros, also once another process has loaded the page."""

from fault_cluster import exit_with_verdict
from regressions.mapping.read_after_lost_stores import main

if __name__ == "__main__":
    exit_with_verdict(lambda: main(("load",), has_holes=True))
