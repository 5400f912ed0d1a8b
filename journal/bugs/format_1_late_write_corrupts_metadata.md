# On disk format 1, a late write overwrites newer metadata

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** On disk format 1, a late write of an inode undoes fsynced appends.

**Cause:** The [protection against late writes](../late-writes.md) does not cover the metadata sectors of that format.

**Fix:** None yet.

**Test:** `tests/scenarios/known_issues/records/format_1_late_write_corrupts_metadata.py`, an expected failure.
