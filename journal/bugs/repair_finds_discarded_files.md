# A repair finds the files that a restore has discarded

**Found by** the developer of [an earlier fix](repair_resurrects_discarded_files.md), a model, by reading.

**Symptom.** After a restore and a growth by release 1.2.0, a repair moved about 2,000 discarded files to `/lost+found`, and named them.

**Cause.** That growth leaves the valid records of the discarded history in the added groups.

**Fix.** The repair erases and reports unnamed inodes that their group marks free. A live file looks the same after a stale bitmap and a damaged
bucket, so that requires intact directories and logs, and no interrupted repair.

That first version erased a live file after one lost write each of its bucket and of its bitmap sector. The repair now trusts a bitmap only if it matches the free count of its header,
and in format 2 also its sums and the header's copy. Otherwise the file goes to `/lost+found`.

**Cost.** A second scan if there are such inodes. If the bucket, the bitmap and every copy of the header all lose the writes of one creation, nothing on the disk tells the file from a discarded one.

**Test.** The scenario `repair_finds_discarded_files`, and `RepairTest.KeepsFileWhoseBucketAndBitmapHaveLostAWrite`.
