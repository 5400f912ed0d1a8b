# A dead node's clean pages make rename give EIO

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** A node dies after only loading from a writable mapping: `rename` of the file gives `EIO`.

**Cause:** A store sends no request, so each page of a writable mapping counts as written.

**Fix:** None yet.

**Test:** `tests/scenarios/known_issues/records/dead_reader_of_mapping_blocks_rename.py`, an expected failure.
