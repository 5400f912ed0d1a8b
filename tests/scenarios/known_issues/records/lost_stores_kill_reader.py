"""A read-only mapping of an O_RDWR descriptor survives the loss of another process's stores."""

from fault_cluster import exit_with_verdict
from regressions.mapping.lease_loss_kills_reader import main

if __name__ == "__main__":
    exit_with_verdict(lambda: main(reader_mode="r+b"))
