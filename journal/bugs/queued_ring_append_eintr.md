# Queued io_uring appends with a reused iovec gave EINTR

**Found by.** An independent reviewer of the fixes for mappings, a model.

**Symptom.** About half of them failed beside another node's appends. A regression of
[reused_entry_append_overwrites](reused_entry_append_overwrites.md).

**Cause.** An append without its data decided only if it was the only request in flight.

**Fix.** io_uring runs a thread's writes to one file in order. If the running entry were overwritten, all entries of
that file would be in flight too. So a ring with no more requests in flight than such entries still has it, and they
decide if they agree. That does not cover registered files, and assumes one completion per entry and one ring.

**Cost.** None.

**Test.** `regressions/queued_ring_append_eintr.py`.
