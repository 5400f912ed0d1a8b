# In format 1, another mount erased the outcome of an interrupted call

**Found by:** A model that read the open faults.

**Symptom:** A rename that an eviction had interrupted gave `EIO` on a `hard` mount, if another node was mounted before the rejoin.

**Cause:** Format 1 keeps the [outcome of a replay](../interrupted-calls.md) only in the header of a closed log. Under protocol 1.2, the next node got the lowest free slot, and so opened that log.

**Fix:** The coordinator avoids the slots whose replay it has seen in the last hour, as the quarantine of protocol 1.3 does. That also keeps late writes away from the new log.

This narrows the bug. The slot is still reused under a coordinator of an earlier release, after a change or an upgrade of the coordinator, and if no other slot is free. The open header has no room for the
record, since release 1.2.1 refuses a longer one.

**Cost:** None.

**Test:** The scenario. `old_coordinator_fails_interrupted_call` is the expected failure.
