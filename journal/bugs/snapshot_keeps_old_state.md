# A snapshot served its cache for ever after its device had changed

**Found by** an independent tester of backup and restore, a model.

**Symptom.** 40 s after a mount for writing, the snapshot had the old files. The first uncached read failed with `EBADE`.

**Cause.** Only reads compared the sentinel. Heartbeats went to memory, so the lease stayed valid.

**Fix.** Each heartbeat compares the sentinels, so the node rejoins. A read that finds the change delays its error for the silence
timeout; the rejoin cancels and repeats it before that. Cached state is still served until the next heartbeat.

**Cost.** Up to two reads per heartbeat.

**Test.** `BackupTest.SnapshotNeedsADiskThatNoNodeChanges`, which no longer accepts a failed read, and the scenario
`snapshot_keeps_old_state`.
