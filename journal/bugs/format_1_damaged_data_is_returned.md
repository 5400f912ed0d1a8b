# Damaged data from disk format 1 is returned without an error

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** Data that was written on disk format 1 is damaged: a read returns it without an error, also after the conversion.

**Cause:** That data has no checksum, and the conversion adds none.

**Fix:** None yet.

**Test:** `tests/scenarios/known_issues/records/format_1_damaged_data_is_returned.py`, an expected failure.
