# FIONREAD on a fenced node omits remote appends

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** `FIONREAD` on a fenced node omits another node's fsynced appends.

**Cause:** The kernel answers from its cached size, without a request.

**Fix:** None yet.

**Test:** `tests/scenarios/known_issues/records/fenced_fionread_omits_append.py`, an expected failure.
