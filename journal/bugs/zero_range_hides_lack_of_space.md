# `FALLOC_FL_ZERO_RANGE` succeeded without its blocks

**Found by:** A model that read the open faults.

**Symptom:** Under a snapshot on a nearly full volume, the call succeeded and left holes, so later writes could give `ENOSPC`.

**Cause:** The replacements of retained blocks are allocated after the range reads as zeros. Other calls can take the space after its check, and that failure was ignored.

**Fix:** The call inspects its range at the end, and gives `ENOSPC` for a hole. The range then reads as zeros, as the caller asked. Claiming all blocks first would list a range of any size in the slot table.

**Cost:** One more pass over the extents, which are already loaded.

**Test:** `SnapshotRetentionTest.ZeroedRangeThatLosesItsSpaceToAnotherCallGivesEnospc`.
