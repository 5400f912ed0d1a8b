# Scratch files could use up the reserve, after which nothing could be deleted

**Found by.** An independent tester, a model.

**Symptom.** `unlink` and `truncate` gave `ENOSPC`, and no orphan was freed, also after a cold start.

**Cause.** Write-backs [took their extent nodes from the reserve](full_volume_eviction_loses_scratch.md), and every step
of a removal needed 24 blocks of it.

**Fix.** Those nodes are now reserved. A step of a reclaim or a truncation that changes only the inode needs no block,
which is meant for volumes that an earlier release has left in this state.

**Cost.** None beyond that entry.

**Test.** `tests/scenarios/regressions/space/exhausted_reserve_blocks_deletion.py`.
