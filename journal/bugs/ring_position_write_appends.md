# An io_uring write at the position of a registered file was appended

**Found by.** An independent tester of clients and applications, a model.

**Symptom.** 150 of 599 records were misplaced. With explicit offsets, half of the writes gave `EINTR`.

**Cause.** The unknown position counted as 0, so only a finished vectored append to another file matched.

**Fix.** An entry with an unknown offset matches by its data, at each index at which the kernel splits a write. It
is never the certain destination of a read. The newest entry of a ring with one request in flight, if it has the
data, overrides entries whose [vector may have been reused](reused_entry_append_overwrites.md).

**Cost.** By count: one read of the caller's memory for each MiB of each candidate.

**Test.** `regressions/ring_position_write_appends.py`.
