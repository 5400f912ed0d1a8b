# An undone `unlink` detached a mount

**Found by:** An independent tester of the fixes of names, a model.

**Symptom:** A later bind mount on the file disappeared within 10 s.

**Cause:** A regression of the [orphan monitor](rename_leaks_replaced_file.md), which kept the file after it
had a link again.

**Fix:** It drops a file that a lookup has found with a link.

**Cost:** None.

**Test:** `regressions/undone_unlink_detaches_mount.py`.
