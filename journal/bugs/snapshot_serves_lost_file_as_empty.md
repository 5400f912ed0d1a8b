# A snapshot served a file that had lost all its data as empty

**Found by:** An independent tester, a model.

**Symptom:** `cat` of the live file gave `EIO`, and succeeded with 0 bytes in a snapshot.

**Cause:** The marked file had size 0. A snapshot is read through the page cache, which sends no request at the end of a file.

**Fix:** [A marked file is never empty](tar_archives_lost_file_as_empty.md), and [does not use the page cache](snapshot_hides_fsynced_prefix.md).

**Cost:** See there.

**Test:** `tests/scenarios/regressions/recovery/snapshot_serves_lost_file_as_empty.py`.
