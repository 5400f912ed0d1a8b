# A large `fallocate` stalled `stat` on other nodes

**Found by:** An independent tester, a model.

**Symptom:** While one node preallocated 12 TiB, `stat` of that file on another node waited for 70 s.

**Cause:** The call held the inode lock for the whole range.

**Fix:** It releases the lock after each second of allocation. Each pass looks for holes in the whole range, because
other calls can free blocks in between, and the size changes under the lock of the pass that leaves none.
A pass that finds more holes than the previous one left doubles that second, so repeated truncations cannot starve the call.

Other calls can now see the `st_blocks` of an unfinished call, as they could after a failed one.
A `stat` beside a truncation, a hole punch or a zeroing of 6 TiB of preallocated blocks took under 10 ms, so those are unchanged.

**Cost:** None for a call of under 1 s. A longer one inspects the extents of its range and reserves quota once a second (counted).

**Test:** `large_fallocate_stalls_stat`, whose `stat` now takes 1 s, and `LargePreallocationTest`.
