# A lock at offset 2^62 is moved

**Found by:** An independent tester of the late corrections, a model.

**Symptom:** Under protocol 1.1, two nodes held the same exclusive lock there.

**Cause:** A regression of [another fix](inflated_size_moves_end_lock.md), which takes each start near an inflated size
for `SEEK_END`.

**Fix:** Not built. It needs `l_whence` from the caller's memory. The old bug was worse.

**Cost:** None.

**Test:** `high_offset_lock_moved`, an expected failure.
