# Without a free inode, the listing of a scratch directory hung

**Found by.** An independent tester, a model.

**Symptom.** `ls` was still blocked after 70 s.

**Cause.** The listing waits until the pending names are in their buckets. A full bucket needs a record for its split,
and the insertion retried without one.

**Fix.** A node sets one record of its pool aside for each pending name. An adopter takes them from the pool of the lost
node. The wait remains for the names of 1.2.0, and if one name needs two splits.

**Cost.** One record per pending name, which `statfs` counts as free.

**Test.** The scenario and `SmallVolumePendingNameTest.ListingSplitsBucketsWithoutAFreeInode`.
