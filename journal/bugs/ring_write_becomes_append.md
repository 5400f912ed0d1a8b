# A finished RWF_APPEND entry made a plain io_uring write append

**Found by:** The reviewer of the size and append fixes, a model.

**Symptom:** All 60 files had misplaced records.

**Cause:** The write's iovec was reused, so only the finished append matched.

**Fix:** Those of [refused_ring_write_truncates](refused_ring_write_truncates.md) and
[registered_file_append_overwrites](registered_file_append_overwrites.md).

**Cost:** None.

**Test:** `tests/scenarios/regressions/sizes/ring_write_becomes_append.py`.
