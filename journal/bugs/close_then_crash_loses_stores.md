# A crash lost stores, and `msync`, `fsync` and `close` succeeded

**Found by:** A tester (a model). Release 1.3.0 has it too.

**Symptom:** Thirty jobs stored to mappings on a node without a disk path, other processes closed descriptors of those files, and the daemon crashed. Three to six jobs got no error, and their files had none of the stores.

**Cause:** A write-back marks its inode in the recovery memory when it arrives, and then waits in `PageWatcher` for its splice. A close or the periodic check removed the mark meanwhile,
since `PageWriter` had no pages of the file yet. The write-back was later answered before its commit, without a mark.

**Fix:** The mark stays while either of them has a write-back of the file.

**Cost:** A search of the write-backs that wait for a splice, for each check of a marked inode. There are none without shared mappings.

**Test:** `regressions/mapping/close_then_crash_loses_stores.py`.
