# A repair linked the stale records of a growth into live directories

**Found by** an independent tester of backup and restore, a model.

**Symptom.** After a restore and a second growth, a repair filled live directories with hundreds of discarded files, which held other
files' data.

**Cause.** The growth wrote only group headers. The record tables kept the valid inodes and buckets of the discarded history, and the
repair takes every valid record for live.

**Fix.** Before it writes any header, the growth reads the bitmaps and records of the stale groups and zeroes each MiB that has a sector
of this volume. Testing only each group's own header was not enough: the copy includes the unused end of the old device, so it overwrites
the first added header but not always the records behind it. The scan therefore covers the first added group and all up to the last
stale header. Rejected: a discard, which need not zero, and a scan of every added group, which reads 0.8 to 3% of any growth.

Two cases remain. A volume that an earlier release has already grown in this way keeps its stale records. And a copy that is longer than
its volume by more than a group can end within the record table of the very last stale group.
In both, the repair now ignores the stale buckets of a live directory with an intact index, because their records are free. It moves the
discarded files to `/lost+found` and names them. It cannot drop them: a live file looks the same after a stale bitmap and a damaged bucket.

**Cost.** One read per added group, and the metadata area of one group: about 400 MB on a volume of 200 TB. After a restore, that area
of each stale group.

**Test.** `GrowthTest.ErasesStaleMetadataOfAddedGroups` and the scenario `repair_resurrects_discarded_files`.
