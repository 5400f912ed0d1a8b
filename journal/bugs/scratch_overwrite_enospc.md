# An overwrite of cached scratch data got ENOSPC on a full volume

**Found by.** An independent tester, a model.

**Symptom.** `pwrite` into the middle of an earlier write failed.

**Cause.** `FileCache::find_first_dirty` missed a dirty segment that starts before the range, so its blocks counted as
holes.

**Fix.** The search starts at the overlapping segment.

**Cost.** None.

**Test.** `tests/scenarios/regressions/space/scratch_overwrite_enospc.py`.
