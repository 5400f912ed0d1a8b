# A lost copy in spare space reverted inodes

**Found by:** An independent tester, a model.

**Symptom:** A range of inodes moved to a spare location that had an older copy of it. The disk lost that write, and the
end of the quarantine wrote the older copy home.

**Cause:** `QuarantineKeeper::copy_range()` verified nothing.

**Fix:** A copy is read back, and a mismatch cancels its move. The scenario reverts the copy after that read, as a lost
cache would, so a move home also keeps each sector that has a higher version at home. That is the rule of the replay. It
limits the loss on such a disk, but a node that reads the old copy meanwhile still gets it. Erasing released spare space
was rejected: a move home would then have to choose between zeros and a home that may be stale.

**Cost:** One read per moved range, and one more per move home (counted).

**Test:** The scenario `lost_spare_copy_reverts_inodes`.
