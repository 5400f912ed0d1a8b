# Open: unlink fails at the limit of the slot table if no inode is free

**Found by.** An independent tester, a model.

**Symptom.** With no free inode and 38,400 open orphans of one node, its next `unlink` blocks for 60 s and gives
`ENOSPC`. From 1 TiB the count is four times as high.

**Cause.** The slot table grows only into free records.

**Fix.** None. Three designs were examined, and none was built. Reserving records takes at least one in 30 of all
inodes, which existing volumes may have used and which earlier releases do not respect. Extensions in blocks need a new
disk format. A higher threshold only moves the limit, and takes the room that reclaims need. Closing the files, or
removing others through another node, ends the state.

**Cost.** None.

**Test.** `tests/scenarios/known_issues/full_volume_unlink_enospc.py`, an expected failure.
