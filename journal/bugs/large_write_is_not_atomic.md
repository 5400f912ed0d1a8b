# A read sees part of a write above 1 MiB

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** A `read` or `write` above 1 MiB is split: a reader can see part of a write.

**Cause:** The kernel splits the call into requests, and does not mark them as parts.

**Fix:** None yet.

**Test:** `tests/scenarios/known_issues/records/large_write_is_not_atomic.py`, an expected failure.
