# On disk format 1, an O_TMPFILE file cannot be linked after a rejoin

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** On disk format 1, `linkat` of an `O_TMPFILE` file gives `ENOENT` after a rejoin.

**Cause:** Not traced.

**Fix:** None yet.

**Test:** `tests/scenarios/known_issues/records/format_1_temporary_file_link_gives_enoent.py`, an expected failure.
