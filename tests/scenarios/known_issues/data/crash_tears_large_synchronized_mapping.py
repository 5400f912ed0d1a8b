"""After the death of a node in msync, a mapped file of 8 MiB holds a prefix of its stores."""

import runpy
import sys

sys.argv.append("--large")
runpy.run_module("regressions.mapping.crash_tears_synchronized_mapping", run_name="__main__")
