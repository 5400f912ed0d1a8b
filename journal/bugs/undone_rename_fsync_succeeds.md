# `fsync` of a file succeeded after fencing had undone its `rename` or `unlink`

**Found by:** An independent tester of histories, a model.

**Symptom:** `fsync` returned 0 after an eviction or a crash of the daemon, and the file had its old name.

**Cause:** Only the parents were recorded as changed, in the filesystem and in the recovery record.

**Fix:** Both also record the renamed, exchanged, replaced and unlinked inode. Only `writeback` still defers these changes.

**Cost:** No message and no disk I/O (counted, not measured).

**Test:** `tests/scenarios/regressions/names/undone_rename_fsync_succeeds.py` covers the eviction, and `crash_hides_undone_rename.py` the crash.
