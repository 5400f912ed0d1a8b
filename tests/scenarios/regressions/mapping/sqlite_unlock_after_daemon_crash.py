"""SQLite in WAL mode keeps each transaction whose COMMIT returned while its daemon crashed."""

import runpy
import sys

sys.argv.append("--crash")
runpy.run_module("regressions.mapping.sqlite_unlock_loses_commit", run_name="__main__")
