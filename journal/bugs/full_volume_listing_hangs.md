# Without a free inode, the listing of a scratch directory hung

**Found by.** An independent tester, a model.

**Symptom.** `ls` was still blocked after 70 s.

**Cause.** The listing waits until the pending names are in their buckets. A full bucket needs a record for its split,
and the insertion retried without one.

**Fix.** A node sets one record of its pool aside for each pending name. An adopter takes them from the pool of the lost
node. A name of 1.2.0, or one that needs several splits, takes them from the [reserve of records](full_volume_unlink_enospc.md). The wait
remains once that is used up, and on a volume that is too small to have one.

**Cost.** One record per pending name, which `statfs` counts as free.

**Test.** The scenario, `SmallVolumePendingNameTest.ListingSplitsBucketsWithoutAFreeInode` and `RecordReservePendingNameTest`.
