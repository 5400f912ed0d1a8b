# A live upgrade leaked a mapped file

**Found by:** Independent testers of data and of upgrades, both models.

**Symptom:** The file stayed allocated until the node unmounted.

**Cause:** The predecessor hands over a lookup count that includes a reference of `WritablePages`.

**Fix:** The [monitor](rename_leaks_replaced_file.md) releases an orphan that the kernel has lost, whatever
its count. The [fix in the predecessor](downgrade_leaks_mapped_file.md) does not help an upgrade from 1.2.0.

**Cost:** After an upgrade from 1.2.0, the space returned 12 s after the close. One element of the inode table stays in use.

**Test:** `regressions/upgrade_leaks_mapped_file.py`.
