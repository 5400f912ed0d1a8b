# `link` of a replaced symbolic link gave `ENOENT`

**Found by:** An independent tester of the fixes of names, a model.

**Symptom:** 133 of 267 calls failed, and 76 of 191 for files whose versions differed in their mode.

**Cause:** [The first fix](link_of_replaced_name_enoent.md) covered only regular files with equal permissions.

**Fix:** It covers all non-directories, and any permissions if the caller owns the replacement.

**Cost:** None.

**Test:** `regressions/link_of_replaced_symlink_enoent.py`.
