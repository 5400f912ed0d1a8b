# One dropped write of an inode reverted a file

**Found by:** An independent tester, a model.

**Symptom:** After the disk had acknowledged and dropped a checkpoint's write, the next mount read 4,096 of 8,192
fsynced bytes without an error.

**Cause:** The checkpoint trusted the acknowledgement and trimmed the log. Nothing else has the version of an inode.

**Fix:** A write to a home is read back before the lock moves or the log is trimmed, in
`MetadataDevice::write_adjacent_sectors()`, which checkpoints, downconversions, replays and repairs use. A mismatch is
written again. After three attempts the node fails, and its log still has the update. A read that fails does not fail
the node: later readers get that error too, and a sector that stays unreadable would otherwise stop the replay for good.
Verifying only before the trim would be too late, since the next holder of the lock can have changed the old sector. A
sector that reads back correctly and reverts later remains undetected; that disk ignores force unit access.

**Cost:** One read per home write, and one more round trip in a downconversion that writes home (counted). With the
blocks before the entry, 48 simulated nodes that each rename into one new directory take 320 ms, and took under 288 ms.
While a node is a suspect, a queue of 7 nodes more often exceeds the 50 ms after which a request is withdrawn: it takes
0.6 to 1.4 s.

**Test:** The scenario, `MirroredLogTest.CheckpointAndReplayRepeatADroppedHomeWrite` and
`LogKeepsAnUpdateWhoseHomeWritesAreAllDropped`.
