# `FALLOC_FL_ZERO_RANGE` gave `ENOSPC` after it had erased the data

**Found by:** An independent tester, a model, in a random record on a full volume. No release has the bug.

**Symptom:** Under a snapshot, beside another node's allocations, the call failed and its range read as zeros. An extending call also changed the size, which the kernel ignores after an error.

**Cause:** The call only checked the free space for the replacements of retained blocks, and allocated them after the zeroing. [093b3cac](zero_range_hides_lack_of_space.md) made a failure of that the result of the call.

**Fix:** It reserves the replacements before its first change, and gives no `ENOSPC` afterward.

**Open:** It reserves at most 64 MiB, and stops at 2,048 fragments, since the pool is listed in the slot table and a failure of the node withholds it. Beyond that, or if no block is left for extent nodes,
a call that loses the space to another one succeeds and leaves a hole, as in 1.3.0.

**Cost:** One reservation per MiB of retained data. Without a snapshot, one pass over the extents, as before.

**Test:** `tests/scenarios/regressions/space/refused_zero_range_erases_data.py` and `ZeroedRangeTest`, whose `LargeRange*` is an expected failure.
