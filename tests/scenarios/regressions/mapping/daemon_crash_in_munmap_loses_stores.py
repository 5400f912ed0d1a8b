"""A job that exits with status 0 has durable stores, also if the daemon crashed in its munmap."""

import runpy
import sys

if "--control" not in sys.argv:
    sys.argv.append("--crash")
runpy.run_module("regressions.mapping.munmap_with_descriptor_loses_stores", run_name="__main__")
