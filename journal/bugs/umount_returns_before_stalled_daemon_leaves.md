# `umount` returned before a stalled daemon had left

**Found by:** An independent tester, a model.

**Symptom:** The helper succeeded after 10 s, and `fsck` found the volume in use.

**Cause:** It took the process from `rollfs status`, and treated no answer as no daemon.

**Fix:** It waits for the supervisor, which it finds by the abort file of the connection. If there is none and the daemon does not answer, it exits with 32.

**Cost:** One scan of the descriptors in /proc.

**Test:** `tests/scenarios/regressions/upgrade/umount_returns_before_stalled_daemon_leaves.py`.
