# A destroyed snapshot stayed readable after a live upgrade

**Found by:** An independent tester, a model.

**Symptom:** A descriptor read cached pages 15 s after `snapshot destroy` had returned.

**Cause:** A background task drops those pages once it gets the table lock, and the handover discarded that task.

**Fix:** Every start of the filesystem runs that check for the inodes of snapshots that the kernel has.

**Cost:** By count: one read of the snapshot table per upgrade of a node that has such inodes, and one lookup of each snapshot
afterward.

**Test:** `regressions/backup/upgrade_keeps_destroyed_snapshot.py`.
