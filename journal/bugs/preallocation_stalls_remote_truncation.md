# A long preallocation stalls a truncation on another node

**Found by:** A tester, a model.

**Symptom:** Beside a `fallocate` of 4 TiB with `FALLOC_FL_KEEP_SIZE`, another node's `truncate` of the file to a smaller size returns only with it, after 32 s.

**Cause:** Not established. The truncation commits between two passes, and then waits until the preallocating node has lowered its cached size. There, the SETATTR of the worker waits for the kernel's inode lock, which the `fallocate` holds, and its GETATTR was unanswered in two samples 4 s apart. A local `pread` waits for only one pass, so local requests for the lock are not starved.

**Fix:** None. Passes of 100 ms after the first one were tried, since each step of that GETATTR waits for a pass. The truncation still took 27.9 s, and the `fallocate` 41.7 s (two runs), so that was undone.

**Cost:** None.

**Test:** `known_issues/stalls/preallocation_stalls_remote_truncation.py`.
