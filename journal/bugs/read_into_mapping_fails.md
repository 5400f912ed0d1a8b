# Reads into a mapping fail on healthy nodes

**Found by.** The model that fixed [uninspectable_mapped_read_lost](uninspectable_mapped_read_lost.md) noted it.
Another model reproduced it.

**Symptom.** Beside a remote `stat`, the read or its `msync` failed for 18 of 50 untraced reads, and for all 50
with `O_DIRECT` from a local disk or with a reused io_uring entry.

**Cause.** The daemon cannot find the buffer, or has not seen the data, so it reports a possible loss. The
scenarios in `regressions/` accept that error; this one demands the data.

**Fix.** `PageWatcher` [merges the changes of dropped pages](../mapped-reads.md#a-mechanism-without-proc). The error
remains if a thread uses a page of the buffer during the read. Without `CAP_SYS_ADMIN`, before Linux 6.16 and
beyond its limits, the earlier guess applies.

**Cost.** Measured: writes through mappings take up to 4 times as long, and 14 times as long beside a remote `stat`
every 2 ms. By count: one worker job per write-back, one READ per dropped dirty page, and up to 128 MiB.

**Test.** `regressions/read_into_mapping_fails.py` and `read_into_dropped_page.py`. `known_issues/data/store_beside_mapped_read_fails_fsync.py` is an expected failure.
The `EAGAIN` of an io_uring read beyond the limits has none: it did not occur after a write-back of 80 or 160 MiB, even with a reused submission entry.
