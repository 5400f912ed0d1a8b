# Without a lease, an append behind a fallocate gives EIO

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** On a node without a lease, an append that waits behind a `fallocate` gives `EIO` and writes nothing.

**Cause:** The [inflated size](../../docs/design/open-files.md#inflated-sizes) cannot be lowered during a `fallocate` without `FALLOC_FL_KEEP_SIZE`.

**Fix:** None. `fuse_file_fallocate` sets `FUSE_I_SIZE_UNSTABLE` until it releases the inode lock, and the kernel discards every reply that could lower
the size meanwhile. The append is next in the queue of that lock, and reads the size before it sends a request. So the daemon can only choose between this
error, a position above 2^62, and no inflation, with which `sendfile` silently omits remote appends.

**Test:** `tests/scenarios/known_issues/records/append_behind_fallocate_gives_eio.py`, an expected failure.
