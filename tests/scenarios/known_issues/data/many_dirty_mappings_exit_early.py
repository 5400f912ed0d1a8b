"""On an evicted node, none of 300 jobs that overwrite data exits with 0 and old content."""

import runpy
import sys

sys.argv.append("--overwrite")
runpy.run_module("regressions.mapping.many_dirty_mappings_hide_new_output", run_name="__main__")
