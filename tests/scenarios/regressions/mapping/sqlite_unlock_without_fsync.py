"""SQLite in WAL mode also keeps the commits of a failed node with synchronous=NORMAL."""

from fault_cluster import exit_with_verdict
from regressions.mapping import sqlite_unlock_loses_commit as scenario

scenario.WRITER_SOURCE = scenario.WRITER_SOURCE.replace("FULL", "NORMAL")
exit_with_verdict(scenario.main)
