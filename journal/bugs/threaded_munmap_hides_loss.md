# A job with several threads survived the loss of its stores

**Found by.** An independent tester of the fixes for stores, a model.

**Symptom.** One thread stored, and another was in `munmap` when the lease lapsed. The job exited with status 0.

**Cause.** `/proc` no longer shows such a mapping, and [the signal](munmap_after_lease_expiry.md) went only to the
thread of the first fault.

**Fix.** It goes to each process that has faulted on the file and has a thread in `munmap`.

**Cost.** One read of `/proc` for each faulting thread between two flushes (counted).

**Test.** `regressions/threaded_munmap_hides_loss.py`.
