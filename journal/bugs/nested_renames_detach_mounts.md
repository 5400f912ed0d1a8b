# Renames of nested directories detached mounts

**Found by:** An independent tester of the fixes of names, a model.

**Symptom:** All 3 mounts were lost in 4 of 5 runs.

**Cause:** The mover gave up its pin if an ancestor left its parent between the read of its inode and the
search of that parent.

**Fix:** It searches again, up to 64 times: 8 of 8 runs pass. Opening the new parent by its handle did not
suffice.

**Cost:** None without the race.

**Test:** `regressions/nested_renames_detach_mounts.py`.
