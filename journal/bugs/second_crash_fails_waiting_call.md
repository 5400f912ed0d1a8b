# A second crash fails a waiting call

**Found by:** An independent tester, a model.

**Symptom:** A change that runs at two crashes of the daemon gives `EIO`, also on a `hard` mount.

**Cause:** The daemon fails resent calls after a second crash, since one of them may be its cause.

**Fix:** None yet.

**Cost:** None.

**Test:** `known_issues/recovery/second_crash_fails_waiting_call.py`.
