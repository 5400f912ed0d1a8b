# A node failure undid a returned `chmod`, create or `unlink`

**Found by:** An independent tester of the known faults, a model.

**Symptom:** A node lost its disk, `chmod` returned, and the node was killed. The other nodes saw the old mode.

**Cause:** Changes of names and attributes, except `rename`, returned before their commit unless the mount had `export`.

**Fix:** Each of them calls `Volume::complete_change` under its locks, which waits for the commit unless the mount has `writeback`.
The separate commit for `export` is deleted. The first version left `has_durable_link` set after a committed `unlink`, so the first write
to a scratch file waited for another commit. `RequestCostTest.CachedCallsNeedNoCoroutine` showed that.

**Cost:** One commit per call. In the simulator, a scratch file takes two commits and about 4.2 kB of log, where it took none, and a busy
creator makes 16 calls per transfer of a contended index, where it made over 20. These calls now wait during an outage of the disk.

**Test:** `tests/scenarios/regressions/permissions/failure_undoes_chmod.py`, `RequestCostTest.ScratchFileCostsTwoCommits`, `TemporaryFileTest.ReturnedLinkSurvivesACrash`.
Tests of deferred commits keep their assertions and now use `writeback`.
