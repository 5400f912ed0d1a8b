"""After the death of a node in msync, a mapped file holds a prefix of its stores."""

import runpy
import sys

if "--control" not in sys.argv:
    sys.argv.append("--msync")
runpy.run_module("regressions.mapping.crash_tears_large_mapping", run_name="__main__")
