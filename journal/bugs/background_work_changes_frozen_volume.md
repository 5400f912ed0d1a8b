# Background work changed a frozen volume

**Found by:** The developer of the freeze, a model.

**Symptom:** Logs, slot tables and bitmaps changed between `freeze` and `thaw`, so a copy that took time mixed two states.

**Cause:** The freeze held only calls and commands. The reclaim of orphans was known to continue. Reading found five more writers: resumed truncations, the cleanup of snapshots,
every scrub (it stores its progress each second), the conversion, and the assignment of a tree to a quota.

**Fix:** Each step of those tasks takes a permit of `BackgroundGate`. A freezing node drains its calls and flushes, closes the gate, waits for the permits, and flushes again.
The gate closes only after the first flush, which can need the space that the cleanup frees. An orphan gives up its open lock while it waits.

In the first version, the reclaim of a large file under a snapshot could wait for the paused cleanup, so `freeze` timed out. The cleanup now still removes a backlog of entries
(`SnapshotRetentionTest.FreezeOutlastsAReclaimThatItsEntriesThrottle`).

A tester, a model, found that a resumed assignment kept its lock at the gate, so a `quota set` on another node made `freeze` time out. It now releases the lock, and walks its tree again after the thaw
(`freeze_deadlocks_with_quota_assignment.py`).

Holding the admission of the space manager would have covered all writers at once. It was rejected, since its waiters hold locks that reads need.
Failing `thaw` after any commit would have broken the backups that take an instant snapshot.

A join, an unmount, a recovery and the listing of new damage still write, so the manual still asks for a copy from one instant.

**Cost:** A freeze delays the reclaim by its length, so one of over 60 s exceeds that promise; the two cannot both hold. `freeze` waits for the running steps, such as the freeing of one large file.
A scratch file pays for the test of one flag.

**Test:** `regressions/backup/background_work_changes_frozen_volume.py`, and `freeze_ignores_running_scrub.py` by a tester, a model. The conversion, the truncation and the assignment have no test in a freeze.

**Expected failure:** `known_issues/stalls/freeze_delays_reclaim.py` shows that a freeze delays the reclaim beyond the 60 s of P3.
A tester, a model, proposed to let an orphan pass the gate after 50 s, and to fail that `thaw`. That was rejected without a build: a busy farm always has an orphan, so every long freeze would fail,
and only a long freeze serves a copy that takes time. No call can use the space before the thaw.

**A recovery:** `known_issues/recovery/recovery_changes_frozen_volume.py` is the expected failure for a node that is killed during a freeze. The `thaw` then succeeds.
