# msync of consecutive pages failed with EIO

**Found by:** The second reviewer of the FUSE fixes, a model.

**Symptom:** 199 of 200 calls failed if the daemon had its own PID namespace and another file was being read. A
regression of [uninspectable_read_false_eio](uninspectable_read_false_eio.md).

**Cause:** Write-backs of adjacent single pages count as a drop by `mmap`. An FSYNC between them was ignored while
any READ was pending.

**Fix:** Each FSYNC ends the adjacency.

**Cost:** None.

**Test:** `tests/scenarios/regressions/mapping/sequential_msync_false_eio.py`.
