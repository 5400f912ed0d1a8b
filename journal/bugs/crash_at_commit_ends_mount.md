# The mount ended if the new daemon died between the commit and the publication of its state

**Found by:** An independent tester, a model.

**Symptom:** As in the title.

**Cause:** Both daemons used one recovery memory, which was invalid until the successor had rewritten it.

**Fix:** The memory has two copies, and the successor completes the spare one before it accepts the state. Only keeping the old record valid would have left the time of the rewrite. The window remains under a supervisor of an earlier release, and under `ulimit -f` or `ulimit -v` below 14 GB.

**Cost:** After an upgrade, a second copy of about 128 bytes for each inode stays allocated (by count).

**Test:** `tests/scenarios/regressions/upgrade/crash_at_commit_ends_mount.py`.
