# A waiting growth stalled each node's first `fallocate`

**Found by:** A tester, a model.

**Symptom:** While `rollfs grow` waited for an unmounting member, `fallocate` on another node took 22 s, and so did a `stat` of its file.

**Cause:** The growth held the lock of the superblock during that wait. Each daemon took it at its first `fallocate`, with the inode locked, to make sure that the feature flag is durable.

**Fix:** The growth waits for the members before it takes the lock, and confirms them again under it. In format 2, a flag in the first superblock is already durable in the backup, so that needs no lock.

A member that begins to unmount between the two waits still delays a call that has to set a flag, or the first `fallocate` of a daemon in format 1, by up to 30 s.

**Cost:** One more round of messages per growth.

**Test:** The scenario.
