# `umount --force --lazy` scanned `/proc` once per mapped file

**Found by:** A tester (a model), who checked [the fix for `umount --force`](forced_unmount_publishes_loss.md). No release has the bug.

**Symptom:** With 1,000 mapped files, the daemon ended after 13 s. With 3,000, the node failed instead of leaving.

**Cause:** Each flush read the mappings of all processes. It did so after its invalidation, which ends a storing job with `SIGBUS`, so most losses were not recorded either.

**Fix:** The first flush after the end of the connection lists the mapped files, before it drops pages. The other flushes wait for that list, and use it.

**Cost:** A second `poll` per flush of writable pages.

**Test:** `regressions/mapping/lazy_forced_unmount_scans_per_file.py`.
