# Under a snapshot, removals fail on a full volume

**Found by:** A tester, a model.

**Symptom:** Without a free inode, `unlink` of a file that is in a snapshot gives `ENOSPC`.

**Cause:** The removal changes the inode, whose old state the snapshot needs in another record. It frees nothing.

**Fix:** None. Each of N removals takes a record, so only a reserve of N records covers all. Keeping one for every inode of a snapshot halves the capacity: creates, or the snapshot, would then give `ENOSPC`
with half of the inodes free. The same holds for overwrites and blocks. A smaller reserve only moves the first error, and would be missing from the destruction of the snapshot, which is what frees the space.

**Test:** The scenario, an expected failure.
