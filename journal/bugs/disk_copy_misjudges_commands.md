# A read-only copy accepted `quota set` and refused `snapshot diff`

**Found by:** An independent tester, a model.

**Symptom:** The limit existed only in the memory of the daemon, and the diff failed with "cannot change its disk".

**Cause:** Each group of commands had its own check for such a mount, or none.

**Fix:** `is_changing_command()` classifies all commands, and the freezer refuses those on a copy.

**Cost:** None.

**Test:** `regressions/backup/disk_copy_misjudges_commands.py`.
