# A snapshot retains the later data of a temporary file

**Found by:** An independent tester, a model.

**Symptom:** 64 MiB that were written to an `O_TMPFILE` file after a snapshot stay allocated with it.

**Cause:** An orphan keeps its epoch, which becomes the birth epoch of its blocks. From reading.

**Fix:** The first link of a file that is older than a snapshot gives all its extents the current birth epoch. Advancing the epoch at each write was rejected: it would retain the earlier data of every
temporary file that is never linked.

**Cost:** Such a link rewrites the extent nodes of the file, and the snapshot retains the old ones: 108 KiB instead of 64 MiB in the test. Other links are unchanged.

**Test:** `regressions/backup/snapshot_retains_temporary_file.py`.
