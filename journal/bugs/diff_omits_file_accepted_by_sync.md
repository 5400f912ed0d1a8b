# An incremental backup omitted a file whose loss had been accepted

**Found by:** An independent tester, a model.

**Symptom:** A backup skipped a marked file with an error. After `sync FILE`, the diff to the next snapshot was empty, so the copy never got the file.

**Cause:** The end of the mark made no copy of the record, and changed no field that the diff compares.

**Fix:** It [makes a copy](sync_unmarks_lost_data_in_snapshot.md) and raises the data version, which the diff of 1.3.0 compares too.

**Cost:** None.

**Test:** `tests/scenarios/regressions/recovery/diff_omits_file_accepted_by_sync.py`.
