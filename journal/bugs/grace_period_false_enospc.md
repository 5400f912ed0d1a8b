# The grace period gave ENOSPC to nodes of release 1.2.0

**Found by.** An independent tester who reviewed the grace period, a model.

**Symptom.** `fallocate` failed on an empty volume, 5 s after a newer node had removed the only file. No release has
this bug.

**Cause.** The recall only started the deferred reclaims, and released binaries do not repeat it.

**Fix.** A node gives up the space lock only when those orphans are freed, or 2 s after the end of the period.

**Cost.** Up to 2 s for the recall that ends a period.

**Test.** `tests/scenarios/regressions/space/grace_period_false_enospc.py`.
