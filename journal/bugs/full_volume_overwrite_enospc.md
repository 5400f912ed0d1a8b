# Appends to preallocated blocks used up the reserve

**Found by.** An independent tester, a model.

**Symptom.** After 600 appends to files with full inodes, even an overwrite of 4 KiB gave `ENOSPC`.

**Cause.** Each append split an unwritten extent, and the new extent node came from the reserve. Extents past the end
cannot be filled with zeros instead.

**Fix.** A leaf with an unwritten extent keeps one entry free, so `fallocate` allocates the node. Leaves that an earlier
release has filled can still take nodes from the reserve. While it is low, a write that skips blocks past the end fills them afterward (`SkippedReservationTest`).

**Cost.** Such a leaf splits one extent earlier.

**Test.** `tests/scenarios/regressions/space/full_volume_overwrite_enospc.py`.

**Expected failure:** `known_issues/records/format_1_appends_drain_reserve.py` has leaves of 1.2.0 on disk format 1.
