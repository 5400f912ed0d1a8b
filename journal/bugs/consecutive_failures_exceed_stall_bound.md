# Consecutive failures stall a healthy node for over 30 s

**Found by:** An independent tester, a model.

**Symptom:** Further nodes fail during a recovery.

**Cause:** Each failure must be detected, and its lease must end.

**Fix:** None is possible for the whole kind.

**Cost:** None.

**Test:** `known_issues/stalls/consecutive_failures_exceed_stall_bound.py`.

## Why no timeout suffices

A call can need the locks of any number of nodes in turn, one for each component of its path. A node that fails just before the call reaches it may answer from its caches until its lease ends, so its lock
cannot move for 3 s, even if the failure were detected at once. Eleven such failures therefore exceed 30 s with any detection timeout, and a shorter lease only changes that number. Shorter timeouts would
pass the scenario as written, but not with its fault times moved, and would evict nodes during a path failover or a brief network fault. `EIO` at 30 s would fail calls on healthy nodes.
