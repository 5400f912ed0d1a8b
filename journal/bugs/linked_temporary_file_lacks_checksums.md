# A temporary file of format 1 got no checksums, and nothing listed that

**Found by:** An independent tester, a model.

**Symptom:** `missing_protections` was empty after the file had been linked.

**Cause:** The scrub skipped all orphans, and then cleared the flag for data without checksums.

**Fix:** While that flag is set, it also checks the orphans with data. Format 1 does not mark the temporary files among them.

**Cost:** Those scrubs also read the scratch files that have reached the disk.

**Test:** `regressions/damage/linked_temporary_file_lacks_checksums.py`.
