# Under protocol 1.2, a stuck node stalled others

**Found by:** An independent tester, a model.

**Symptom:** A healthy node waited for its lock without a bound.

**Cause:** Only the heartbeats of protocol 1.3 report stalls to the coordinator.

**Fix:** Under protocol 1.2, a member judges its own report and ends its incarnation, which needs no message. The truncation of the test takes 18 s. A member cannot see whether all are stuck, as in an overload, so the timeouts are staggered over 6 s, and each member counts all recoveries toward the limit of evictions per minute. A cycle of waits needs the reports of several members, and stays undetected under 1.2, as does a stuck member of an earlier release.

**Cost:** A stuck node loses its file locks, as under protocol 1.3.

**Test:** `regressions/recovery/old_protocol_stuck_node_stalls_others.py`, `OldProtocolStuckHolderTest`.

**Expected failure:** `known_issues/upgrade/stuck_old_member_stalls_others.py` runs 1.3.0 on the stuck node.
