# A record lock failed beside a node of 1.1.1

**Found by.** An independent reviewer of the fixes for stores, a model.

**Symptom.** An uncontended lock gave `ENOLCK`. A regression of
[mixed_release_sqlite_loss](mixed_release_sqlite_loss.md).

**Cause.** Any disjoint shared lock counted as that of SQLite.

**Fix.** Only the bytes that SQLite locks count.

**Cost.** None.

**Test.** `regressions/record_lock_false_enolck.py`.
