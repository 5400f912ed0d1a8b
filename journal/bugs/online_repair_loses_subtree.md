# One bad 4 KiB sector made a subtree unreachable after an online repair

**Found by** an independent tester, a model.

**Symptom.** A bucket and the inode of its subdirectory were lost together. The scrub succeeded, and the 50 intact files below had no path.

**Cause.** A damaged inode was found only through its entry, and a lost entry only through its inode.

**Fix.** With [the count of names](online_repair_loses_once_linked_file.md), the content of such a directory goes to `lost+found`. Its record is erased first, since the old names would return if it became readable again.
Recreating the directory would keep those names, but nothing proves that its record is still allocated to it.

**Cost.** That of the count.

**Test.** `tests/scenarios/regressions/damage/online_repair_loses_subtree.py` and `RandomRepairTest`.
