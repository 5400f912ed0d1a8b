# A large fallocate or a disk pause ended the grace period

**Found by.** An independent tester who reviewed the grace period, a model.

**Symptom.** `ESTALE` after the rejoin. No release has a grace period.

**Cause.** `check_free_space` recalled the pools for a request of over half of the free space, and the period ran on
while no node could join.

**Fix.** During a period, `fallocate` recalls only if the published usage shows too little space. The clock of the
period stands still while a read of the disk is pending for over 0.5 s.

**Cost.** Two sector reads per second on each node during a period. A `fallocate` that only just fails can then leave
blocks reserved.

**Test.** `tests/scenarios/regressions/space/grace_period_ends_early.py`.
