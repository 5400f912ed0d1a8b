# A hole punch got ENOSPC while the reserve was low

**Found by.** An independent tester, a model.

**Symptom.** After `FALLOC_FL_ZERO_RANGE` calls had failed on a full volume, a punch that needed no extent node failed
too. So did a truncation within a block.

**Cause.** Each of them had to leave enough of the reserve for the largest overwrite, even if it consumed none.

**Fix.** Only a call that frees no block and can split a leaf needs that headroom. Such a call still fails when the
reserve is low.

**Cost.** None: the leaves that decide are those that the call changes.

**Test.** `tests/scenarios/regressions/space/full_volume_punch_enospc.py`,
`RemovalReserveTest.TruncationWithinABlockSucceedsAfterPunchesHaveRunOutOfSpace`.
