# Two damaged sectors undid a returned write

**Found by:** An independent tester, a model.

**Symptom:** After a kill and damage to two sectors of the last write, the file had its older content without an error.

**Cause:** Blocks and entry were written concurrently, so the replay had to guess whether a mismatch was a torn commit.

**Fix:** Blocks are durable before their entry is written, and the entry has no hashes. This deletes the commit in one
round trip, last in `ab16ce69`. The reader remains for the logs of 1.3.0. Keeping the parity would need a new flag in
the entry, since 1.3.0 drops any entry whose hashes mismatch.

**Cost:** A commit with new blocks takes two round trips instead of one (counted). One damaged sector in the last
second's blocks of a failed node now gives `EIO`, like that of any other block, and is no longer rebuilt.

**Test:** The scenario, and `MirroredLogTest.EntryWithDamagedBlocksIsApplied`.
