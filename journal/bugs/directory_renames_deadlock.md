# Renames of directories deadlocked

**Found by:** An independent tester of the fixes of names, a model.

**Symptom:** Calls took 25 to 51 s.

**Cause:** A regression of the [longer wait for a move](remote_rename_breaks_getcwd.md). Two renames waited
for each other's node, because the table had lost their sources and did not show them as directories.

**Fix:** A running RENAME or RMDIR extends no wait, and an unknown source counts as a directory. The longest
call took 1.1 s.

**Cost:** A remote rename waits only 1 s for a stalled local `rename` of a file.

**Test:** `regressions/directory_renames_deadlock.py`.
