# `umount --force` hid lost stores, and the last commit of LMDB

**Found by:** A tester (a model). Release 1.3.0 has both.

**Symptom:** After a forced unmount had lost a job's stores, another node could rename the file. A reader of LMDB missed the last commit, and with `MDB_NOSYNC` a writer overwrote it.

**Cause:** An aborted connection delivers no write-back, so the flush took the pages for clean, and cleared the write intent. The node released its locks before it left the view,
so the owner of LMDB's lock file still passed for a member, and no recovery ran.

**Fix:** A flush that ends after an abort leaves what a failure of the node would: it records the intent as a loss, and replaces its own ownership by one that no member has.
An ordinary unmount ends the connection too, and can discard the RELEASE of an unmapped file. So the loss is recorded only if the mount is still attached, or a process maps the file.

**Still open:** after `umount --force --lazy`, no loss is recorded if the job exits before the scan, or if the daemon runs without root.

**Cost:** Two calls of `poll` per flush of writable pages. As [after a kill](dead_reader_of_mapping_blocks_rename.md), the `rename` also fails if the pages were clean.

**Test:** `forced_unmount_publishes_loss.py` and `lmdb_forced_unmount_hides_commit.py` in `regressions/mapping/`.
