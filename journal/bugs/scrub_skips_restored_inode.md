# A scrub did not check the content of an inode that it had restored

**Found by:** An independent tester, a model.

**Symptom:** `scrub start --wait` succeeded although the file gave `EIO`.

**Cause:** The scan queues only intact inodes, and had passed the record before the check of its directory restored it.

**Fix:** Every entry whose damage is not confirmed queues its inode.

**Cost:** A file that is created or removed during the check of its directory can be checked twice.

**Test:** `regressions/damage/scrub_skips_restored_inode.py`.
