# A punch of part of a mapped page fails fsync

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** A local punch of part of a mapped page fails the next `fsync` with `EIO`, even if a process only loaded other bytes of it.

**Cause:** The kernel discards the range after the reply, and the daemon cannot tell a load of that page from a store.

**Fix:** None yet.

**Test:** `tests/scenarios/known_issues/records/partial_punch_fails_fsync.py`, an expected failure.
