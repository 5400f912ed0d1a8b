"""On a full volume, each executed store is kept, also if the snapshot has followed the loads."""

import runpy
import sys

if "--control" not in sys.argv:
    sys.argv.append("--late-snapshot")
runpy.run_module("regressions.mapping.snapshot_on_full_volume_loses_stores", run_name="__main__")
