# A linked `O_TMPFILE` file gave `EINVAL` through an overlay

**Found by:** A tester (a model).

**Symptom:** After `linkat` and one `stat` while the descriptor was open, every call on the name failed.

**Cause:** The overlay's inode keeps the dentry of the temporary file, and revalidates it for each name. That LOOKUP has the name `/`.

**Fix:** The reply to TMPFILE gives that dentry a timeout of 68 years. No path finds it, so it cannot become outdated. A rename onto the name, and an exclusive
creation of it, ignore the timeout and still fail [as for a hard link](overlay_hard_link_estale.md).

**Cost:** None.

**Test:** `regressions/names/overlay_linked_temporary_file_einval.py`.
