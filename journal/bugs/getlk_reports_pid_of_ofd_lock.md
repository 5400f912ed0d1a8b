# F_GETLK reports a process for an open file description lock

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** `F_GETLK` reports the caller's pid instead of -1 for a local OFD lock.

**Cause:** The lock keeps the ID of the process that set it, and FUSE requests do not state the kind of a lock.

**Fix:** None yet.

**Test:** `tests/scenarios/known_issues/records/getlk_reports_pid_of_ofd_lock.py`, an expected failure.
