# One page read delayed the locks of other files

**Found by:** An independent reviewer of the fixes of permissions and file locks, a model.

**Symptom:** `F_SETLK` waited 5 s for the eviction of an unrelated node.

**Cause:** A regression of [another fix](lock_outlives_close_after_prefetch.md): all queries shared one
barrier.

**Fix:** Each query has its own barrier, for the reads of its file.

**Cost:** By count: one kernel marker per query instead of one per batch.

**Test:** `tests/scenarios/regressions/locks/page_read_stalls_other_locks.py`.
