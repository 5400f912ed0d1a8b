# A write to preallocated space on a full volume can lack its checksum (open)

**Found by** an independent tester, a model.

**Symptom.** 12 of 20 such files returned a flipped bit without an error.

**Cause.** Checksums need extent nodes, which `fallocate` does not reserve. Once the reserve is low, the write omits them.

**Fix.** None yet, and none was built. `ENOSPC` would break the guarantee of `fallocate` in plain use, and end mapped writers with `SIGBUS`. The right fix has `fallocate` split
its range into leaves with room for all checksums, about one per 4 MiB. That changes when `ExtentTree` splits, merges and collapses nodes. It would not help
space that is already preallocated, or data from format 1.

**Cost.** None.

**Test.** `tests/scenarios/known_issues/repair/preallocated_write_lacks_checksum.py`, an expected failure.
