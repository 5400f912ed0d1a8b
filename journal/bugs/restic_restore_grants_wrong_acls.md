# A restic restore granted access that the snapshot denies

**Found by:** An independent tester, a model.

**Symptom:** A removed ACL of a directory was back, and a restored file inherited a default ACL that it never had.

**Cause:** restic only adds extended attributes, and restores an increment into the directories of the earlier restore.

**Fix:** The lists make the restore create such a directory again, with its whole tree: one that replaces another, has lost an
attribute, or would pass an ACL to an inode that lacks it. That can expose the same case one level up, so the plan is repeated
until it is stable. A further step in the recipe would be cheaper, but would leave existing backup scripts wrong.

**Cost:** By count: reads of the attributes of each modified directory, and of each restored inode below a default ACL. The
increment has the whole tree of each affected directory.

**Test:** `regressions/backup/restic_restore_grants_wrong_acls.py`, `increments_equal_snapshots.py` and `RandomSnapshotDiffTest`.
