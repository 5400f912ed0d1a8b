# A crash of the daemon freed the unlinked files of running processes

**Found by.** An independent tester, a model.

**Symptom.** After the restart, `pread` of an fsynced, unlinked file gave `ESTALE`.

**Cause.** The replay releases the open locks of the failed incarnation. The reclaimer got its grant before the new
daemon had restored its references.

**Fix.** For 25 s after each recovery, a `GracePeriod`, a reclaimer that gets its grant waits and then requests the lock
again. That includes files that another node has unlinked, before or during the absence. A new incarnation gives adopted
orphans the same period. A file that no other node has referenced is exempt. Later fixes cover
[a restart of the adopter and a lack of space](adopter_restart_frees_open_orphan.md), and [cached data](daemon_crash_loses_scratch_data.md).

The first version kept no state, so each failure of an adopter restarted the wait, beyond the promised 60 s. Bit 3 of
the inode's flags now records it, and a restored reference clears it. Earlier releases ignore and drop the bit.

**Cost.** After a failure, `df` shows the space of removed files up to 25 s later. One more inode update per such
orphan, and one commit to restore its reference.

**Test.** `tests/scenarios/regressions/space/daemon_crash_frees_open_orphan.py`, `OrphanTest.Survives*`, `RecoveredSpaceTest`.
`OrphanTest.FencedHolderGetsAnErrorAfterAnInterruptedReclaim` now waits for the period before its unlink.
For the bit: `OrphanTest.IsFreedInTimeThroughRepeatedFailuresOfItsAdopters` and
`tests/scenarios/regressions/upgrade/deferred_orphan_in_old_release.py`.
For repeated and simultaneous crashes: `tests/scenarios/regressions/space/repeated_crashes_keep_orphans.py`.
