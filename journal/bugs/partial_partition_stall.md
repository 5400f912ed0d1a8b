# A partial partition stalled healthy nodes again at each rejoin

**Found by:** An independent tester of membership, a model.

**Symptom:** Three of nine nodes lost their links to five others, but not to the coordinator. They were evicted nine
times, and a healthy node stalled for 34 s.

**Cause:** An admission tested only the link to the coordinator.

**Fix:** Before a rejoin, a node calls each member that is no suspect, or above 64 members each master, and stays out
while one does not answer. A longer backoff would only have spaced the stalls. A first mount, a restarted daemon and a
node of an earlier release do not check, so the first two can cause one more eviction.

**Cost:** Up to 64 parallel handshakes per attempt to rejoin, which also waits for the suspicion of a member that has
just failed. The scenario's longest call is 17.4 s.

**Test:** `partial_partition_stall`, `JoinCallsTest`.
