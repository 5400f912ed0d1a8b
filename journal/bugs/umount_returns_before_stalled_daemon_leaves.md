# `umount` returned before a stalled daemon had left

**Found by:** An independent tester, a model.

**Symptom:** The helper succeeded after 10 s, and `fsck` found the volume in use.

**Cause:** It took the process from `rollfs status`, and treated no answer as no daemon.

**Fix:** It waits for the supervisor, which it finds by the abort file of the connection. If there is none and the daemon does not answer, it exits with 32. The first version still failed once in 6 runs, probably because a resumed daemon answers `serving` before it notices the unmount, so that answer must now come twice.

**Cost:** One scan of the descriptors in /proc.

**Test:** `tests/scenarios/regressions/upgrade/umount_returns_before_stalled_daemon_leaves.py`.
