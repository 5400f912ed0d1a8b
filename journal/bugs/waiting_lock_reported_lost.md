# A job that only waited for a file lock was barred

**Found by:** An independent tester of the core, a model.

**Symptom:** The holder of a lock released it while the waiter's node had no lease. After that node's rejoin, the wait
gave `EIO`, and the job could change nothing.

**Cause:** The lock was granted, and only its reply waited for the lease. The rejoin then counted it as lost.

**Fix:** An owner can lose a lock, in a rejoin or a crash, only once a reply has confirmed one. Otherwise its call runs
again.

**Cost:** One set entry per owner.

**Test:** `waiting_lock_reported_lost`.
