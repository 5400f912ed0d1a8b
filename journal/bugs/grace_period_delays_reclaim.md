# The grace period could delay a reclaim without a bound

**Found by.** An independent tester who reviewed the grace period, a model.

**Symptom.** An orphan was freed after 64 s if its adopter lost its disk, and not at all under repeated crashes. No
release has this bug.

**Cause.** Each adopter started a full [grace period](daemon_crash_frees_open_orphan.md).

**Fix.** A flag in the inode records that the orphan has had one. A restored reference clears it.

**Cost.** One inode update per deferred orphan. If the adopter fails before the holder has rejoined, the file is freed.

**Test.** `tests/scenarios/regressions/space/grace_period_delays_reclaim.py`,
`OrphanTest.IsFreedInTimeThroughRepeatedFailuresOfItsAdopters`.
