# Under protocol 1.1, a write-back zeroed another node's append

**Found by:** An independent tester, a model.

**Symptom:** All 1,000 fsynced bytes became zeros, without overlapping calls.

**Cause:** The page READ returned data beyond the cached size. The first write-back zeroed it in the page, a `stat`
raised the size, and the second write-back committed the zeros.

**Fix:** Each writable page READ first raises the cached size to the size under its pin, which needs no message.
See [fallocate_zeroes_remote_records](fallocate_zeroes_remote_records.md).

**Cost:** By count: one STORE at the first page fault after each extension.

**Test:** `tests/scenarios/regressions/mapping/mapping_zeroes_append_old_protocol.py`.
