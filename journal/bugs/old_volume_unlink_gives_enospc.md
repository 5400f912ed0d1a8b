# `unlink` gives `ENOSPC` on an old volume

**Found by:** An independent tester, a model.

**Symptom:** It does so without a free inode, on a node with very many open orphans.

**Cause:** Volumes of earlier releases have no reserve of records to extend the slot table.

**Fix:** None yet.

**Cost:** None.

**Test:** `known_issues/recovery/old_volume_unlink_gives_enospc.py`.
