# An orphan survived the overlapping unmounts of all nodes

**Found by.** An independent tester, a model.

**Symptom.** `fsck` reported "orphan remains after a clean shutdown".

**Cause.** The responsible node gave up on the orphan while another node held it. That one then stopped its adopter
before the first slot was vacant.

**Fix.** A stopping member adopts every slot whose lock is free, also those of members. It first waits for the members
that are between their last attempt and the release of their slot; they hold slot lock 65,536 in PR. Earlier releases
master that lock like any other, but do not take it.
With the first version, two of about 1,160 simulation seeds (2080 and 3030) freed records twice, because a return of the
pools outlasted the release of the slot lock. `SpaceManager::stop` now waits for such a return.
Earlier releases do not, so the adopter also waits until the member's log is closed.

**Cost.** Per unmount, one header read and at most one lock request per used slot, and a wait of at most 20 s for each
of two lock requests.

**Test.** `tests/scenarios/regressions/space/clean_unmount_leaves_orphans.py`,
`OrphanTest.IsFreedByOverlappingUnmountsOfAllNodes`.
