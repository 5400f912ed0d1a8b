# A removed directory was freed while it was in use

**Found by:** An independent tester of the fixes of names, a model.

**Symptom:** `ESTALE` below a removed working directory, in a bind mount, and in a thread with its own working
directory.

**Cause:** [An attempted fix](moved_file_keeps_old_parent.md) relied on a scan of `/proc`, which cannot show
every holder.

**Fix:** It was undone.

**Cost:** The old bug is back.

**Test:** `regressions/old_parent_freed_in_use.py`.
