# After a live upgrade, a failed append also failed the next write

**Found by:** An independent tester, a model.

**Symptom:** The first request of an append rightly gave `EIO`. The write after the rejoin gave it too.

**Cause:** Without the size of the last WRITE, the daemon assumed that the failed one had continued a call, whose error the kernel turns into a short count.

**Fix:** That size is part of the `WriteHistory`. Releases before 1.3.1 do not pass it on, so the first write after an upgrade from one keeps the old behavior.

**Cost:** See [upgrade_fails_ring_write](upgrade_fails_ring_write.md).

**Test:** `tests/scenarios/regressions/upgrade/upgrade_fails_write_after_failed_append.py`.
