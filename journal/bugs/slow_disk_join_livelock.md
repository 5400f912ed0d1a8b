# No node could join on a slow disk

**Found by:** An independent tester of membership, a model.

**Symptom:** At a disk latency of 1.2 s or more, a crashed daemon was still joining after 150 s.

**Cause:** The join call timed out after 3 s, before the coordinator's disk commands had ended. The node missed its
admission, and was evicted without a heartbeat.

**Fix:** After the 3 s, the call waits for as long as 12 reads of the disk take. A doubling timeout would have cost an
eviction for each attempt that was too short.

**Cost:** 12 reads for a call that times out. The rejoin takes 28 s at a latency of 1.5 s.

**Test:** `slow_disk_join_livelock`, `JoinCallsTest`.
