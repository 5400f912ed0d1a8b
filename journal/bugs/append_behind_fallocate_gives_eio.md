# Without a lease, an append behind a fallocate gives EIO

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** On a node without a lease, an append that waits behind a `fallocate` gives `EIO` and writes nothing.

**Cause:** The [inflated size](../../docs/design/open-files.md#inflated-sizes) cannot be lowered during a `fallocate` without `FALLOC_FL_KEEP_SIZE`.

**Fix:** None yet.

**Test:** `tests/scenarios/known_issues/records/append_behind_fallocate_gives_eio.py`, an expected failure.
