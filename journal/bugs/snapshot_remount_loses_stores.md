# A remounted snapshot acknowledged stores

**Found by.** An independent tester of the operator's tools, a model.

**Symptom.** After `mount -o remount,rw` of a snapshot, `msync` and `fsync` of stores succeeded, and the next
mount lacked them.

**Cause.** OPEN is no change, and write-backs bypass the change policy.

**Fix.** On a snapshot, an OPEN for writing fails with `EROFS`.

**Cost.** None.

**Test.** `regressions/snapshot_remount_loses_stores.py`.
