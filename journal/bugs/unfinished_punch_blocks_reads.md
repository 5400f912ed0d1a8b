# A hole punch on a full volume blocked the reads of its file

**Found by:** An independent tester, a model. Release 1.3.0 has the bug.

**Symptom:** On a full volume with a snapshot, a punch over 110,000 extents took 60 s. Each later read of the file then took 60 s and gave `ENOSPC`. If another node read
meanwhile, the node of the punch was evicted as stuck. After an `unlink` of the file instead, a `chmod` took 60 s, and an unmount timed out.

**Cause:** The dead list of the snapshot got no block, so the entries for the retained extents stayed in the slot table until they congested it. The removal then
waited for capacity with the inode lock, although only a user could end the congestion. Each reader tried to finish the hole first.

**Fix:**

- Reads and seeks treat an unfinished hole as zeros, as those in snapshots already did. They bypass the read-ahead, which would cache the removed blocks.
- While the dead lists cannot grow, a punch or truncation stops freeing retained extents at a quarter of the table, so other changes still find room. It has taken
  effect by then. The removal of data that no snapshot has continues, since that ends the shortage.
- If such entries fill half of the table all the same, a change that meets a congestion gives `ENOSPC` at once.

**Cost:** A file with an unfinished hole is read without read-ahead. Its next change gives `ENOSPC` until the dead lists can grow, which the node retries every 30 s.

**Test:** `regressions/space/unfinished_punch_blocks_reads.py`, and `HoleTest.CrashLeavesWholeHole`.
