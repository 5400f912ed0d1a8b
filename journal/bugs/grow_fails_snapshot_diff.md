# A growth failed a running `snapshot diff`

**Found by:** An independent tester, a model.

**Symptom:** The diff exited with "record 3111 does not exist".

**Cause:** The command is no member, and read the superblock once. The history of a record then led into a new group. `usage` had
the same mistake without an error, and both read the redirections once.

**Fix:** `read_live_volume()` repeats either command if the group count or the redirections have changed meanwhile, up to 8 times.

**Cost:** By count: one more read of the superblock and the view. A growth or a recovery during the command doubles its time.

**Test:** `regressions/backup/grow_fails_snapshot_diff.py`.
