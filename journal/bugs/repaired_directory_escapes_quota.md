# The files of a directory that was damaged during the conversion never counted

**Found by:** An independent tester, a model.

**Symptom:** After the repair, their owner had a usage of 0, and no check noticed.

**Cause:** The conversion skipped the directory, and no repair converts an inode.

**Fix:** The second scan of [converted_volume_omits_orphans](converted_volume_omits_orphans.md). On a volume that release 1.3.0 has converted, such a file still counts only from its next change.

**Cost:** The same.

**Test:** `tests/scenarios/regressions/space/repaired_directory_escapes_quota.py`.
