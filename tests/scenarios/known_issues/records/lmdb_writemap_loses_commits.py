"""LMDB keeps its commits after the death of a writer with MDB_WRITEMAP and MDB_NOSYNC."""

from fault_cluster import exit_with_verdict
from regressions.mapping.lmdb_nosync_loses_later_commit import main

if __name__ == "__main__":
    exit_with_verdict(lambda: main("MDB_WRITEMAP | MDB_NOSYNC"))
