# A killed lookup kept an orphan

**Found by:** An independent tester of names, a model.

**Symptom:** 64 MiB stayed allocated after the unlink.

**Cause:** The abandoned LOOKUP removed the name from the table, but the kernel keeps its dentry after
`EINTR`.

**Fix:** An abandoned LOOKUP leaves the table alone. The periodic check of
[orphans](rename_leaks_replaced_file.md) covers a later abandonment.

**Cost:** None.

**Test:** `regressions/orphan_leak_after_killed_lookup.py`.
