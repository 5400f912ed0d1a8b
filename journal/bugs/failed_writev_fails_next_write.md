# The write after a failed writev failed too

**Found by:** A reviewer of the fixes, a model, by reading.

**Symptom:** A small appending `writev` returned `EIO`, and so did the next `write`. A regression of
[large_append_duplicated](large_append_duplicated.md).

**Cause:** The total size of a vector is not among the arguments of the call, so the failed WRITE counted as a later
part, whose error the kernel discards.

**Fix:** A WRITE is the first of its call if the previous WRITE of the file cannot have had 32 pages. This assumes
that `fs.fuse.max_pages_limit` is at least 32. The second error remains after a large write, with 16 or more
buffers, and if an earlier daemon served the previous write. Reading the vector could block the event loop.

**Cost:** Eight bytes per cached size.

**Test:** `tests/scenarios/regressions/sizes/failed_writev_fails_next_write.py`.
