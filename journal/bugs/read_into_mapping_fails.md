# Reads into a mapping fail on healthy nodes

**Found by.** The model that fixed [untraced_mapped_read_lost](untraced_mapped_read_lost.md) noted it.
Another model reproduced it.

**Symptom.** Beside a remote `stat`, the read or its `msync` failed for 18 of 50 untraced reads, and for all 50
with `O_DIRECT` from a local disk or with a reused io_uring entry.

**Cause.** The daemon cannot find the buffer, or has not seen the data, so it reports a possible loss. The
scenarios in `regressions/` accept that error; this one demands the data.

**Fix.** Not reached.

**Cost.** None.

**Test.** `known_issues/read_into_mapping_fails.py`.
