# Consecutive failures stall a healthy node for over 30 s

**Found by:** An independent tester, a model.

**Symptom:** Further nodes fail during a recovery.

**Cause:** Each failure must be detected, and its lease must end.

**Fix:** None yet.

**Cost:** None.

**Test:** `known_issues/stalls/consecutive_failures_exceed_stall_bound.py`.
