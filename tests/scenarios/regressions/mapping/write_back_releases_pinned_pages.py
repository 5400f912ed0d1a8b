"""A slow read into a shared mapping keeps its data while the node writes back 128 MiB."""

import runpy
import sys

if "--control" not in sys.argv:
    sys.argv.append("--write-back")
runpy.run_module("regressions.mapping.slow_read_into_mapping_lost", run_name="__main__")
