# With `writeback`, a crash lost a copy to an `O_SYNC` descriptor

**Found by:** An independent tester of clients and connectors, a model.

**Symptom:** None of 20,480 bytes that `copy_file_range` had acknowledged survived a kill.

**Cause:** COPY_FILE_RANGE carries no open flags, and no FSYNC follows it.

**Fix:** A copy synchronizes its target if that has unwritten data.

**Cost:** One commit per call with `writeback`, or to an unlinked file (counted, not measured).

**Test:** `tests/scenarios/regressions/recovery/synchronous_copy_lost.py`.
