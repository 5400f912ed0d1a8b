# `unlink` gives `ENOSPC` on an old volume

**Found by:** An independent tester, a model.

**Symptom:** It does so without a free inode, on a node with very many open orphans.

**Cause:** Volumes of earlier releases have no reserve of records to extend the slot table.

**Fix:** A volume whose inodes can fill half of a table, and that has no reserve, sets a hundredth of its records aside. That holds further open orphans for about a sixth of its inodes (calculated).
A fifteenth would cover all, but would fail the creates of a volume with 94% of its inodes in use at its upgrade. A volume whose files already have those records gets the reserve as they are removed.

**Cost:** Such a volume has 1% fewer inodes.

**Test:** `regressions/space/old_volume_unlink_gives_enospc.py`.

**Expected failure:** `known_issues/recovery/filled_old_volume_unlink_gives_enospc.py` lets 1.2.0 use every inode.
