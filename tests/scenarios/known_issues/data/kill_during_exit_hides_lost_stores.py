"""A job that overwrites data does not end with 0 and old content if its evicted node dies."""

import runpy
import sys

sys.argv.append("--overwrite")
runpy.run_module("regressions.mapping.kill_during_exit_hides_new_output", run_name="__main__")
