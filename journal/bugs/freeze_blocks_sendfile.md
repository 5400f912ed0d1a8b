# A freeze holds `sendfile` of a mapped file

**Found by:** An independent tester, a model.

**Symptom:** `sendfile` waits for the thaw on a node that has a writable mapping of the file. 1.3.0 did not wait.

**Cause:** [The freeze holds page READs](frozen_volume_copy_is_inconsistent.md) of such a file, since a store could reach any
cached page.

**Fix:** None yet. The fix stays, since the old bug made a copy of the disk inconsistent.

**Cost:** None.

**Test:** `known_issues/backup/freeze_blocks_sendfile.py`.
