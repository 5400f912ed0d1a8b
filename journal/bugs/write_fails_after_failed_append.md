# The write after a failed large append failed too

**Found by:** A model that read the documented limits and open faults.

**Symptom:** An append of 2 MiB succeeded, and the next one gave `EIO` without a lease. After the rejoin, one more `write` gave `EIO`.

**Cause:** The failed WRITE followed a full one, so it counted as a later part of that call, whose error the kernel discards.

**Fix:** The daemon now [knows the size of a split call](large_write_is_not_atomic.md), and so its last part. That fact is in the
`WriteHistory`, which survives an upgrade and a crash.

**Open:** The end of an io_uring or uninspectable call, or of one with short segments, stays unknown. `fuse_direct_io` returns a
short count for the error of a later part. Without the second error, the program would append the rest again, beside data whose outcome is unknown.

**Cost:** None of its own.

**Test:** `tests/scenarios/regressions/sizes/write_fails_after_failed_append.py`. `known_issues/kernel/write_fails_after_failed_segmented_append.py` shows the rest.
