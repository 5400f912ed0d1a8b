# A snapshot withheld the fsynced data before a loss

**Found by:** An independent tester, a model.

**Symptom:** `cat` of a marked file in a snapshot lacked the protected part of the last page, which is all of a small file.

**Cause:** Snapshots are read through the page cache, where a short READ would mean the end of the file. The snapshot also did not return its lost offset.

**Fix:** A marked file is opened without the page cache, also on a mount with `-o snapshot`, and a read across its offset is short.

**Cost:** None for other files, beyond one look at the cached inode for each `open`.

**Test:** `tests/scenarios/regressions/recovery/snapshot_hides_fsynced_prefix.py`.
