# A replaced file was never freed

**Found by:** Independent testers of histories and of names, both models.

**Symptom:** 50 to 70 of 200 MiB stayed allocated after all files were deleted.

**Cause:** The kernel moved the dentry of the replaced file to a name that the table lacked. An orphan's names
were invalidated once, and nothing checked the result.

**Fix:** `OrphanMonitor` checks every 3 s each orphan that the kernel still knows, and each nameless inode of
a previous daemon. If it is closed at two checks, the monitor invalidates its new names, prunes it and the
entries below it, refetches its link count, and passes it to `CountReconciler` if the kernel has lost it.
Before Linux 6.18, it drops all unused dentries instead of pruning, at most every 30 s, which needs root.

**Cost:** Such a file is freed after 6 to 13 s. An orphan that only an `O_PATH` descriptor or a mount holds
costs one GETATTR every 3 s.

**Test:** `regressions/rename_leaks_replaced_file.py`,
`InvalidationTest.FreesOrphansThatNoInvalidationOfANameReleases`.
