# A deadlock of uninspectable callers gets no EDEADLK

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** Uninspectable processes that wait for each other's POSIX locks get no `EDEADLK`, and hang.

**Cause:** The daemon checks only the waits of callers that it can inspect.

**Fix:** None yet.

**Test:** `tests/scenarios/known_issues/records/uninspectable_deadlock_is_not_detected.py`, an expected failure.
