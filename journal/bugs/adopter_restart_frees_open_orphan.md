# A restart of the adopter, or a lack of space, freed an open orphan

**Found by.** The model that fixed [daemon_crash_frees_open_orphan](daemon_crash_frees_open_orphan.md) noted it. Another
model reproduced it.

**Symptom.** `pread` of an fsynced, unlinked file gave `ESTALE` after its daemon's restart, if the adopter was upgraded,
unmounted or crashed meanwhile, or if any node ran out of space.

**Cause.** Each of these ended the grace period, and an orphan got no second one, which would [delay the
reclaim](grace_period_delays_reclaim.md) beyond 60 s.

**Fix.** The inode stores the end of its period, and every adopter waits until then. A live upgrade carries the period
in `fs.grace_period`. An unmount waits for it. Leaving the orphans to the next mount was built first, but every
release's `fsck` reports an orphan after a clean shutdown as a problem.

A lack of space frees only the files that were removed during the period. Keeping those too gives [a false
`ENOSPC`](grace_period_false_enospc.md), and a wait would hold inode locks that the rejoin needs. So a file is still
lost if another node unlinks it during the restart and the volume is also full, or if the adopter's clock is ahead by
the rest of the period.

**Cost.** Up to 25 s more for an unmount after a failure. For that long, the space of a failed node's orphans cannot
prevent an `ENOSPC`.

**Test.** The scenario and `OrphanTest.Survives*`. With `--unmount`, the scenario now restarts the holder during the
unmount, since it would otherwise stay away for longer than the period.
