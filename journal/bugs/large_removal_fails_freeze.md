# A freeze after a large removal blocked all writers until its timeout

**Found by:** A tester, a model, in [the fix of the deferred accounting](recent_write_changes_frozen_volume.md). No release has it.

**Symptom:** One second after the removal of a file of 6 TiB, at a disk latency of 5 ms, `freeze` failed after 30 s.

**Cause:** A freezing node returned its whole pool to the groups, including all blocks of the removed file.

**Fix:** The freeze waits only for the running step of the pools' maintenance, which then pauses until the thaw. What a call can wait for still runs: the return for a congested slot table, and the recall of the space lock.

**Cost:** The surplus of a pool reaches the groups only after the thaw.

**Test:** `regressions/backup/large_removal_fails_freeze.py`.
