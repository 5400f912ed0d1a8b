# The preparation of a version change used freed memory

**Found by:** AddressSanitizer, in `LoadedVersionTest`.

**Symptom:** A use after free in `CachedLock::remove_waiter` when an incarnation ended during a rollback.

**Cause:** Membership owns that task, and was destroyed after the filesystem and the lock manager in which the task
waited.

**Fix:** The incarnation stops the tasks of its membership first.

**Cost:** None.

**Test:** `LoadedVersionTest.KeepsItsPromisesWithAFaultDuringEachChange/2`, only under AddressSanitizer.
