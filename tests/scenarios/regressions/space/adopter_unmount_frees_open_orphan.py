"""An open, unlinked file survives its daemon's restart, also across the unmount of the adopter."""

from fault_cluster import exit_with_verdict
from regressions.space.adopter_restart_frees_open_orphan import main

if __name__ == "__main__":
    exit_with_verdict(lambda: main("unmount"))
