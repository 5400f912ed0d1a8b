# A long preallocation stalled a truncation on another node

**Found by:** A tester, a model.

**Symptom:** Beside a `fallocate` of 4 TiB with `FALLOC_FL_KEEP_SIZE`, another node's `truncate` of the file to a smaller size returned only with it, after 32 s.

**Cause:** The truncation commits between two passes, and then waits until the preallocating node has lowered its cached size. The reply to the worker's GETATTR
needs a pin, and that waited for the end of every local change of the file.

**Fix:** That pin does not wait for a pure preallocation, which changes neither the data nor the size. The truncation then took 14.2 s, since each of its
steps waits for one pass. So a pass now lasts 250 ms instead of 1 s. Shorter passes alone had been tried before, and did not help.

**Cost:** More passes, each of which lists the holes again.

**Test:** `regressions/sizes/preallocation_stalls_remote_truncation.py`.
