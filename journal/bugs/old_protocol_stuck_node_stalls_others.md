# Under protocol 1.2, a stuck node stalls others

**Found by:** An independent tester, a model.

**Symptom:** A healthy node waits for its lock without a bound.

**Cause:** Only protocol 1.3 evicts stuck nodes.

**Fix:** None yet.

**Cost:** None.

**Test:** `known_issues/stalls/old_protocol_stuck_node_stalls_others.py`.
