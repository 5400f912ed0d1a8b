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

**Later.** 1.3.0 [reads no ring](reused_entry_append_overwrites.md), so 469 of 720 such appends gave `EINTR` again. We tried `EAGAIN` instead, so that
io_uring would repeat the write. On Linux 7.3, 17 of 1,248 appends then gave `EAGAIN` to the program. Not built: before the node of such a writer gives up the inode lock,
its worker could take the kernel's lock, and keep it until the node has the inode lock again. The nodes would then take turns, and only a first write could fail.
