# A second repair undid renames

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** After a repair without space, renames and another repair, old names were back, also of files in a private directory.

**Cause.** The first repair abandoned the buckets that it had written before `ENOSPC`. The second merged every bucket that named the
directory.

**Fix.** A rewrite allocates everything before its first write, and returns all of it on `ENOSPC`. Interruptions and earlier releases
still leave such buckets. So beside an intact index, an unindexed bucket counts only if its record is allocated, and only for inodes
that lack a name. The others are erased before any allocation.

Blocks whose copies do not fit have [their own fix](repair_leaves_two_owners.md).

**Cost.** The new metadata of up to 16 directories is held in memory. With both a stale index and a stale bitmap, files go to
`/lost+found`.

**Test.** `RepairInterruptionTest.RepairWithoutSpaceLeavesNothingThatUndoesLaterRenames`,
`RepairTest.TakesOnlyMissingNamesFromUnindexedBucket` and the scenario `second_repair_undoes_renames`.
