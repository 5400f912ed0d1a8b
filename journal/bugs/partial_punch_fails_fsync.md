# A punch of part of a mapped page failed fsync

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** A local punch of part of a mapped page fails the next `fsync` with `EIO`, even if a process only loaded other bytes of it.

**Cause:** The kernel discards the range after the reply, and the daemon cannot tell a load of that page from a store.

**Fix:** A page at the edge of a hole is only zeroed in part, and stays dirty. So the daemon reports a possible loss only if such a page is written back before the flush that follows the punch.

A store to other bytes of that page during the punch still gives `EIO`, since the write-back cannot show whether the zeroed bytes had one too.

**Cost:** One more flush after a punch during which such a page was read.

**Test:** `partial_punch_fails_fsync.py` in `tests/scenarios/regressions/mapping`. `punch_discards_later_store.py` still requires the error for a lost store.
`known_issues/records/store_beside_punch_fails_fsync.py` is an expected failure.
