# `FALLOC_FL_ZERO_RANGE` succeeded without its blocks

**Found by:** A model that read the open faults.

**Symptom:** Under a snapshot on a nearly full volume, the call succeeded and left holes, so later writes could give `ENOSPC`.

**Cause:** The replacements of retained blocks are allocated after the range reads as zeros. Other calls can take the space after its check, and that failure was ignored.

**Fix:** The call [reserves the replacements first](refused_zero_range_erases_data.md). The first fix gave `ENOSPC` for a hole at the end, when the data was already erased.

**Cost:** That of the reservation.

**Test:** `ZeroedRangeTest.GetsAllBlocksOrHasNoEffectBesideAnotherAllocation`.
