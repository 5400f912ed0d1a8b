# A plain io_uring writev got EINTR, and then truncated the file

**Found by:** The reviewer of the size and append fixes, a model.

**Symptom:** Records were lost in a third of 60 files. The fix of
[uninspectable_append_overwrites](uninspectable_append_overwrites.md) had introduced this.

**Cause:** The program had reused the iovec, so no submission matched. The refusal then led to
[failed_ring_write_truncates](failed_ring_write_truncates.md).

**Fix:** A submitted vector entry matches by its offset.

**Cost:** None.

**Test:** `tests/scenarios/regressions/sizes/refused_ring_write_truncates.py`.
