# The write after a failed writev failed too

**Found by:** A reviewer of the fixes, a model, by reading.

**Symptom:** A small appending `writev` returned `EIO`, and so did the next `write`. A regression of
[large_append_duplicated](large_append_duplicated.md).

**Cause:** The total size of a vector is not among the arguments of the call, so the failed WRITE counted as a later
part, whose error the kernel discards.

**Fix:** A WRITE is the first of its call if it does not start at the end of the previous one, if that call is known to have
ended, or if that WRITE cannot have been full: it had under 32 pages, or fewer than this one. The [other cases](../../docs/limits.md#data)
equal a later part. The descriptor's position does not tell them apart, since it can equal the offset of a later part after a truncation.

**Cost:** Eight bytes per cached size.

**Test:** `tests/scenarios/regressions/sizes/failed_writev_fails_next_write.py` and `write_fails_after_failed_append.py`.
