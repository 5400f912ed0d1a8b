# A live upgrade forgot that a waiting descriptor was closed

**Found by:** An independent reviewer of the fixes of permissions and file locks, a model.

**Symptom:** The lock stayed held.

**Cause:** The mark of the [first fix](posix_lock_outlives_process.md) was not in the handover.

**Fix:** Each pending call is checked again when it restarts. The limits of the first fix remain.

**Cost:** By count: two reads in `/proc` per such call.

**Test:** `tests/scenarios/regressions/upgrade/upgrade_keeps_closed_wait_lock.py`.
