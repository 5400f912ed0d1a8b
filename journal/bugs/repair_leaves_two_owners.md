# After a repair without space, one owner of a block could overwrite the other

**Found by** the developer of [an earlier fix](second_repair_undoes_renames.md), a model, by reading.

**Symptom.** The copies of shared blocks did not fit. An overwrite of one owner then changed the other. By reading, so does a new file after the removal of one.

**Cause.** The volume must be mounted to free space, and nodes assume one owner per block.

**Fix.** Such a repair sets a new incompatible feature flag. Under it a node leaks every block that it would free, and writes none in
place. The next repair frees the leaked blocks, makes the copies and clears the flag. Rejected: dropping the blocks from one owner, which has to
guess the damaged one, and keeping the mark of the repair, which leaves no way to free space.

**Cost.** Until that repair, removals free no space, some writes give `ENOSPC`, and earlier releases cannot mount. Removals from large
directories use up the reserve, and may then need a further repair in between. With preallocated files, stores do not commit atomically.

**Test.** `RepairTest.LeavesVolumeMountableIfCopiesDoNotFit` and `UnwrittenExtentTest.IsNotWrittenInPlaceWhileBlocksMayHaveTwoOwners`.
`known_issues/repair/full_repair_keeps_removed_space.py` is the expected failure for the cost. To free the blocks with one owner, a node would need a stored list of the others,
which is a new format, and for which the full volume may have no room.
