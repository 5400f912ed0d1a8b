# A snapshot retains the later data of a temporary file

**Found by:** An independent tester, a model.

**Symptom:** 64 MiB that were written to an `O_TMPFILE` file after a snapshot stay allocated with it.

**Cause:** An orphan keeps its epoch, which becomes the birth epoch of its blocks. From reading.

**Fix:** None yet.

**Cost:** None.

**Test:** `known_issues/backup/snapshot_retains_temporary_file.py`.
