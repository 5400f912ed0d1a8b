# Without a free inode, unlink failed at the limit of the slot table

**Found by.** An independent tester, a model.

**Symptom.** With no free inode and 38,400 open orphans of one node, its next `unlink` blocked for 60 s and gave
`ENOSPC`. From 1 TiB the count is four times as high.

**Cause.** The slot table grows only into free records.

**Fix.** `mkfs` adds a reserve of records, which a table that is over half full may claim. The format is unchanged: the
reserve is what a group has beyond its usual count.

The limit remains on the volumes of earlier releases, on those that were grown from under about 530 MiB, and if a node
of an earlier release has used the reserve. They now have [a smaller one](old_volume_unlink_gives_enospc.md).

**Cost.** 0.2% of the space of a new volume, and 0.06% from 1 TiB.

**Test.** The scenario and `SlotTableTest.GrowsIntoTheReserveIfEveryInodeIsUsed`. The fixture of the golden bytes now
states the geometry of 1.2.0.
