# A failed lookup kept an orphan

**Found by:** An independent tester of access control, a model.

**Symptom:** 8 of 8 files stayed allocated after an `EIO` of `stat`.

**Cause:** The table dropped a name after any error, but Linux 7.3 keeps the dentry.

**Fix:** Only `ENOENT` removes the name. The periodic check of [orphans](rename_leaks_replaced_file.md) covers
it too.

**Cost:** None.

**Test:** `regressions/failed_lookup_keeps_orphan.py`.
