# A crash of the daemon freed the unlinked files of running processes

**Found by.** An independent tester, a model.

**Symptom.** After the restart, `pread` of an fsynced, unlinked file gave `ESTALE`.

**Cause.** The replay releases the open locks of the failed incarnation. The reclaimer got its grant before the new
daemon had restored its references.

**Fix.** For 25 s after each recovery, a `GracePeriod`, a reclaimer that gets its grant waits and then requests the lock
again. That includes files that another node has unlinked, before or during the absence. A new incarnation gives adopted
orphans the same period. A file that no other node has referenced is exempt. A recall of the pools, an unmount or a live
upgrade of the responsible node ends the period; making `ENOSPC` wait for it was rejected, since a call could then stall
for over 30 s. Data that was only in the cache of the crashed daemon is still lost, with `EIO`.

The first version kept no state, so each failure of an adopter restarted the wait, beyond the promised 60 s. Bit 3 of
the inode's flags now records it, and a restored reference clears it. Earlier releases ignore and drop the bit.

**Cost.** After a failure, `df` shows the space of removed files up to 25 s later. One more inode update per such
orphan, and one commit to restore its reference.

**Test.** `tests/scenarios/regressions/daemon_crash_frees_open_orphan.py`, `OrphanTest.Survives*`, `RecoveredSpaceTest`.
`OrphanTest.FencedHolderGetsAnErrorAfterAnInterruptedReclaim` now waits for the period before its unlink.
For the bit: `OrphanTest.IsFreedInTimeThroughRepeatedFailuresOfItsAdopters` and
`tests/scenarios/regressions/deferred_orphan_in_old_release.py`.
For repeated and simultaneous crashes: `tests/scenarios/regressions/repeated_crashes_keep_orphans.py`.
