"""A job's lost stores to written blocks give EIO as soon as it has exited with status 0."""

import runpy
import sys

sys.argv.append("--overwrite")
runpy.run_module("regressions.mapping.exit_precedes_mark_of_new_output", run_name="__main__")
