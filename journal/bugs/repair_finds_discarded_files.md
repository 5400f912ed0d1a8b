# A repair finds the files that a restore has discarded

**Found by** the developer of [an earlier fix](repair_resurrects_discarded_files.md), a model, by reading.

**Symptom.** After a restore and a growth by release 1.2.0, a repair moved about 2,000 discarded files to `/lost+found`, and named them.

**Cause.** That growth leaves the valid records of the discarded history in the added groups.

**Fix.** The repair erases and reports unnamed inodes that their group marks free. A live file looks the same after a stale bitmap and a damaged
bucket, so that requires intact directories and logs, and no interrupted repair.

**Cost.** A second scan if there are such inodes. A stale bucket together with a stale bitmap loses the file.

**Test.** The scenario `repair_finds_discarded_files`.
