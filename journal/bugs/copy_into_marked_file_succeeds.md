# A copy into a file with lost data succeeded, and stayed unreadable

**Found by:** A tester (a model). With `O_SYNC`, release 1.3.0 gave `EIO`.

**Symptom:** A job wrote a marked file again with `copy_file_range`, without `O_TRUNC`. The copy and `close` succeeded, and every read gave `EIO`.

**Cause:** Only WRITE requests counted for the error of `close`, and only they show `O_SYNC`.

**Fix:** A copy into a marked file gets `EOPNOTSUPP`, so the kernel repeats it with WRITE requests. An `fallocate` that zeroes data counts for `close` too.

**Cost:** Each copy first reads the fields of its target, which can add a conversion of its lock if another node has it.

**Test:** `tests/scenarios/regressions/recovery/copy_into_marked_file_succeeds.py`.
