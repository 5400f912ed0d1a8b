# The rename of two moved files gave `ESTALE`

**Found by:** An independent tester of the fixes of names, a model.

**Symptom:** About 90 of 200 renames failed.

**Cause:** A regression of the [fix of double renames](rename_claims_twice.md). Both inodes had a cached old
name, and each asked for a retry.

**Fix:** Any conflict of a file during a retried rename gets a substitute. The record of that retry lasts 60
s: `contended_renames.py` showed retries that waited over 1 s for the kernel's rename lock.

**Cost:** None.

**Test:** `regressions/rename_of_moved_files_estale.py`.
